# A running export continued as another user

Found by an independent test of the operator's tools. After a second `fedsearch login` under the same local account, the audit log had 200 of 800 rows for the second user, and `run_by` named only the first.

Cause: at each renewal a command took whichever session the file held.

Fix: the file has the `user_id`, and a command refuses a session with another one than its first. A rerun records the new operator. A command that started on a file of 0.7.0, which has no id, fails after any new sign-in.

Tests: `TestRunningCommandAdoptsOnlyASessionOfItsOwnUser`, `TestSessionWithoutAUserIDIsRenewed`.
