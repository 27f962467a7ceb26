# Short lines were refused or read as a list

- **Found by:** a comparison of queries with 62fbb870.
- **How it showed:** Seven lines of words, and `-draft` above two words, were refused. `-a@x` above `b@x` excluded both, with no notice. Release 0.7.0 joined all of them by AND.
- **Cause:** A pasted column has the same form, and always won.
- **Fix:** Lines of which one has only words in lower case keep their meaning with a notice: up to twenty, and up to six after a minus without a field of people. So does a pair of addresses whose minus starts a line. Any other excluded pair is a list with a notice.
- **Cost:** A pasted column of that form has only the notice. More lines, lines with tabs, and lines that all have capitals or digits stay refused, and three addresses after a minus stay a list.
- **Test:** `TestShortLinesKeepTheirMeaningWithANote`, `TestPastedColumnIsAList`, `TestBrokenListIsRefusedAtItsFault`
