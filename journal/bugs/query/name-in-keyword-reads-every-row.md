# A name in a keyword made `person:` read every row

- **Found by:** a review of the fix for names in keywords.
- **How it showed:** A walk of `person:` with a display name and 20 matches took 3.5 s on 200,000 documents of OpenSearch, and 7.2 s on 1,000,000 rows of PostgreSQL with all advised indexes.
- **Cause:** OpenSearch was sent no condition for the words of a keyword, and PostgreSQL used its trigram lookups only for text fields.
- **Fix:** OpenSearch gets an expression for each word. PostgreSQL looks names and addresses up in a trigram index, with one partial index for the values that it would miss, and `check` prints both. The walks took 0.06 s and 0.03 s on the same busy machine.
- **Cost:** Two further indexes for each such column of PostgreSQL. Without them the walk scans: 7.2 s, where the previous release took 2.4 s for half of the matches. MySQL has no such index.
- **Test:** `TestNameInAKeywordIsPushed`, `TestIndexesThatCheckPrintsFindARareName`
