# An Outlook appointment lacked its start and end

- **Found by:** an independent test of the guide to a matter.
- **How it showed:** Neither a search for its day nor a range found it, and its produced text had no such date.
- **Cause:** Only strings were read, and no property was known by its name.
- **Fix:** MSG and TNEF resolve the named times of appointments, tasks and journal entries. They are text, and dates of the file. A recurring appointment that fails a range counts as unread.
- **Cost:** None. A walk that an earlier release began keeps the times of its rows.
- **Test:** `TestSearchesTheStartAndTheEndOfAnAppointment`, `FuzzAppointment`
