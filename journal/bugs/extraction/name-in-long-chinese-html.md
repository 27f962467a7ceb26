# A name in several spans was missed within Chinese text

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** The spans `A`, `cme` and `Holdings` between long Chinese runs missed `acme`.
- **Cause:** A long context was cut only at a space, and dropped without one.
- **Fix:** It is also cut at a character of a script without spaces.
- **Cost:** The context uses up the bound on these readings sooner. See [that regression](mixed-readings-end-unlisted.md).
- **Test:** `TestFurtherReadingsHideNoMatch/name_in_long_chinese.html`
