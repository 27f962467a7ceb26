# A source that filters text missed words with invisible differences

- **Found by:** the list of known bugs.
- **How it showed:** `kickback` missed the word with a soft hyphen in it, unless the term had `~`. The same held for a line break in Japanese and for `İ`.
- **Cause:** Every field with pushdown followed the native protocol, which ends a word at such a character.
- **Fix:** PostgreSQL, OpenSearch, the file names of S3 and the display names of IMAP declare that they keep these matches. PostgreSQL repairs the rows that have such a
  character and tests them again. OpenSearch also returns the documents with such a character in a term, or with fragments of the word. A new walk stores a trait for this,
  so a stored token keeps its rows. Its tokens have format 5, because a node of format 4 ignores the trait and would skip the added rows.
- **Cost:** PostgreSQL reads each text once more, and looks words up only with one more partial index. OpenSearch scans the term dictionary once more for each field, and returns more documents that do not match:
  for a list of 100 names, [a few percent of an index](bug-lenient-filters-read-most-rows.md). Only the zero-width space needs that.
- **Test:** `TestPushedTermsMatchLeniently` of both connectors, `TestPushedAndUnpushedTermsGiveTheSameRows`, `TestOnlyANewWalkFiltersLeniently`, `TestOnlyAWalkWithLenientFiltersHasFormat5`
- **Open:** A `native` or `rest` source with `pushdown` on a text. Its operators match whole words and prefixes, and a word of n letters can be split in 2^(n-1) ways, so the only
  filter of a usable size is the prefix of its first letter. That is nearly `pushdown: none`, which an operator can set. `TestPushedTextMatchesAcrossInvisibleDifferences` is expected to fail.
