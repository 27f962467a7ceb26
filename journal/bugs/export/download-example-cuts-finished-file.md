# The download example cut a finished file

- **Found by:** an independent test of operations, by reading.
- **How it showed:** With a restored old checkpoint, `download.py` cut its output, and lost the rows that the source had deleted since.
- **Cause:** It took everything after the checkpoint for an unfinished page.
- **Fix:** It removes only a cut line, and does not write the rows of the later lines again.
  It knows them by source and id: an independent test found that a comparison of whole lines wrote an edited row twice.
- **Test:** `TestDownloadExampleKeepsTheRowsAfterAnOldCheckpoint`
