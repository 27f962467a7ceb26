# A stored token for an OpenSearch keyword gave its rows in another order

- **Found by:** an independent test of the fixes to the stores.
- **How it showed:** The pages after a token of format 3 or 4 differed from those of its release.
- **Cause:** The connector also sent the documents without the keyword, and the turns of an interleave count the rows that are read.
- **Fix:** A walk that began earlier gets `KeyRulesIndexedKeywords`. A new one has token format 5. The engine takes neither these rules nor `KeyRulesTruncatedTime` for those of format 3.
- **Cost:** None.
- **Test:** `TestStoredKeywordWalkKeepsItsKeyRules`, `TestPushedTermsMatchLeniently/SparseKeyword`
