# The context of escaped lines lost matches and made archives too large

- **Found by:** an independent test of the fix for [phrases beside escaped lines](phrase-beside-escaped-line.md).
- **How it showed:** `Zürich NEAR/15 Köln` missed two escaped words with a line of 15 words between them. A phrase from an escaped line into a percent-encoded
  one was missed. A ZIP file of 12 colored logs was `too large`. 7bad3e9 found all three.
- **Cause:** A line between two passages was the context of both, which lengthened the distance. Other decoded lines were written before an open passage.
  The bound on context applied to each text, and not to the file.
- **Fix:** That fix is undone. The decoded lines are written as in 7bad3e9, and a decoded copy of the whole text follows them. Copies have their own limit for each file.
- **Cost:** Up to 2 MiB more text for a file. It needs memory, so under a small `memory_limit` an archive is `too large` that much sooner than in 7bad3e9.
  The first words of a copy can form a false phrase with the last decoded line.
- **Test:** `long_line.txt` and `percent.txt` in `TestMatchesAcrossDecodedLinesAtTheirDistance`; `TestDecodedCopiesDoNotCountAgainstTheTextLimit`.
