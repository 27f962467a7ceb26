# The guide's list of unreadable rows omitted archives

- **Found by:** an independent test of the guide to a matter.
- **How it showed:** `unreadable.csv` lacked a PST file and an encrypted ZIP archive that `unread_row_count` counted.
- **Cause:** The list applied the scope, whose `person:` fails on a file without readable parties.
- **Fix:** The guide also lists the unreadable files of buckets and directories without the people and the period.
- **Cost:** That list can have files outside the scope.
- **Test:** None of its own, since the demo has no source of files.
