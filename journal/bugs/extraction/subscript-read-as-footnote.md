# A subscript inside a word was removed as a footnote mark

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** `N<sub>2</sub>O` matched `no`.
- **Cause:** The reading without footnote marks joined the letters around one.
- **Fix:** A mark between ASCII letters or digits leaves a space.
- **Cost:** None.
- **Test:** `formula.html` in `TestFurtherReadingsLoseNoRowUnderNot`.
