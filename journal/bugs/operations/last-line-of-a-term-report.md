# The last line of a term report exceeded the memory limit

- **Found by:** an independent test of the limits.
- **How it showed:** 60 terms of 100 words over 5,000 custodians took a node to 800 MiB.
- **Cause:** The line repeats a term in each cell, and was encoded into one buffer.
- **Fix:** The cells are written in parts of 256 KiB. The two arrays are now the last members of the line.
- **Test:** `TestLongLastLineOfATermReportIsWrittenInParts`.
