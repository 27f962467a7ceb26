# A log that starts with JSON lost the words of its Windows paths

- **Found by:** an independent test of text extraction.
- **How it showed:** `bribes` was neither found nor listed in `Copied C:\temp\bribes.xlsx` after a first line of JSON. 7bad3e9 has the fault too.
- **Cause:** The first line decides the format, and of JSON only the unescaped text was kept.
- **Fix:** A line whose backslashes are in no JSON string is also searched as written.
- **Cost:** Those lines appear twice in the text.
- **Test:** `TestSearchesAPathInALogThatStartsWithJSON`.
