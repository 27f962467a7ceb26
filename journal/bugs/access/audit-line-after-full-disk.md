# After a full disk, a served page had no valid audit line

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The next event was appended to the fragment of a short write.
- **Cause:** The log assumed that it was at the start of a line.
- **Fix:** Each write checks the file's last byte, or for a pipe the last byte written, and terminates a fragment first.
- **Cost:** Two more system calls for each event.
- **Test:** `TestEventAfterAShortWriteStartsANewLine`, `TestEventAfterAFragmentOfAnEarlierProcessStartsANewLine`.
