# Repeated paths made a log that starts with JSON too large

- **Found by:** an independent test of the fix for [paths in such a log](path-in-log-that-starts-with-json.md).
- **How it showed:** A log of 10 MB with a line of JSON and then paths such as `C:\Users\Dana` was `too large`. 7bad3e9 read all of it.
- **Cause:** Every line with a backslash outside JSON was repeated, even if unescaping had not changed it.
- **Fix:** Only the lines that unescaping changes are repeated.
- **Cost:** None. With `C:\temp` on every line the log is still `too large`; 7bad3e9 lost the word `temp` there without listing the file.
- **Test:** `TestDoesNotRepeatAPathWithoutAnEscapeAfterJSON`.
