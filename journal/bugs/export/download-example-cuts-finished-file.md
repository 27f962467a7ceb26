# The download example cut a finished file

- **Found by:** an independent test of operations, by reading.
- **How it showed:** With a restored old checkpoint, `download.py` cut its output, and lost the rows that the source had deleted since.
- **Cause:** It took everything after the checkpoint for an unfinished page.
- **Fix:** It removes only a cut line, and does not write the later lines again.
- **Cost:** A row that was edited meanwhile is in the file in both versions.
- **Test:** `TestDownloadExampleKeepsTheRowsAfterAnOldCheckpoint`
