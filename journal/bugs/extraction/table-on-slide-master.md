# A table on a slide master was skipped

- **Found by:** an independent test of the guide to a matter.
- **How it showed:** A word that every slide showed was missed. So were the name of an ODP slide and that of an ODS trend line.
- **Cause:** The mark of a placeholder lasted until the next shape, which a table is not. The names are attributes without a rule.
- **Fix:** A graphic frame and a connector end the mark too, and both names are read.
- **Cost:** None.
- **Test:** `TestSearchesWhatFollowsAPlaceholderOfAMaster`, `TestSearchesTheNamesOfSlidesAndTrendLines`
