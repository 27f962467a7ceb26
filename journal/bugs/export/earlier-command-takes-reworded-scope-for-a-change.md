# An export that ran through an upgrade ended as incomplete

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The command of 0.6.0 exported all rows across the documented switch, and its manifest said that the scope of a REST source or a bucket had changed.
- **Cause:** Later nodes reword those scopes, and only a later command knows that they select the same rows. A rerun kept the manifest.
- **Fix:** A rerun compares the recorded scopes again, and removes the reason if they select the same rows. It changes nothing else in the manifest, and needs no server.
- **Cost:** None.
- **Test:** `TestRerunWithdrawsAChangeOfScopeThatSelectsTheSameRows`.
