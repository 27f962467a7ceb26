# Lines without words split the escaped lines of a mail

- **Found by:** an independent test of the change that searches distant escaped lines apart.
- **How it showed:** `"R&D wire transfer"` missed a mail with three lines of only `>` between `R&amp;D wire` and `transfer AT&amp;T`. 7bad3e9 found it.
- **Cause:** Any omitted line ended a passage, also one that cannot interrupt a phrase.
- **Fix:** Only an omitted line with a word ends it.
- **Cost:** None.
- **Test:** `TestLinesWithoutWordsDoNotSplitAnEscapedPassage`
