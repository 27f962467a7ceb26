# Queries that an earlier release accepted were refused as ambiguous

- **Found by:** a review of compatibility, and a comparison of the parser with that of `311a144` on generated queries and on the examples of its manual.
- **How it showed:** `Mary Ann Smith <ann.smith@x.example>`, `from=alice,carol,bob@y.example` and `time>=2024-03-01 Asia/Pacific` got `invalid_query`.
  `from=Ann Lee <ann@x.example>` was read as `from:Ann` and the address, in both releases.
- **Cause:** The checks for pasted lists knew only the selector `field:`, took only a word with a period for a title, and took any word after a continent and a slash for a zone.
- **Fix:** They know every selector, and titles, initials, common given names and words of the domain. A zone is looked up by its name.
- **Cost:** None.
- **Test:** `TestNameOfThreeWordsIsAccepted`, `TestEverySelectorTakesAListOfNamesAndAddresses`, `TestRegionAfterATimeIsATerm`
