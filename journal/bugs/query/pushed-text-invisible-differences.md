# A source that filters text missed words with invisible differences

- **Found by:** the list of known bugs.
- **How it showed:** `kickback` missed the word with a soft hyphen in it, unless the term had `~`. The same held for a line break in Japanese and for `İ`.
- **Cause:** Every field with pushdown followed the native protocol, which ends a word at such a character.
- **Fix:** PostgreSQL, OpenSearch, the file names of S3 and the display names of IMAP declare that they keep these matches. PostgreSQL repairs the rows that have such a
  character and tests them again. OpenSearch also returns the documents with such a character in a term, or with fragments of the word. A new walk stores a trait for this,
  so a stored token keeps its rows. Its tokens have format 5, because a node of format 4 ignores the trait and would skip the added rows.
- **Cost:** PostgreSQL reads each text once more, and looks words up only with one more partial index. OpenSearch scans the term dictionary once more for each field, and returns more documents that do not match:
  for a list of 100 names, [a few percent of an index](../postgres/lenient-filters-read-most-rows.md). Only the zero-width space needs that.
  `testTermLists` therefore allows hits for under 2% of its documents, and requires exactly the match only of a stored filter. The results are exact in both.
- **Test:** `TestPushedTermsMatchLeniently` of both connectors, `TestPushedAndUnpushedTermsGiveTheSameRows`, `TestOnlyANewWalkFiltersLeniently`, `TestOnlyAWalkWithLenientFiltersHasFormat5`
- **Same cause:** The engine rejected such a row even if the `inexact` filter of a REST API returned it. A new walk keeps it, with token format 5.
  Test: `TestLenientMatchThatTheAPIReturnsIsKept`.

## Why a selective filter cannot find the rest
`TestPushedTextMatchesAcrossInvisibleDifferences` is expected to fail for a `native` or `rest` source with `pushdown` on a text.

1. Such a source may omit every row that fails the pushed filter under the native protocol, which ends a word at an invisible character. A row that is omitted leaves no
   trace in a reply. So the pushed filter must accept every spelling of the word.
2. A word of n letters has 2^(n-1) spellings, each with another sequence of fragments. A `match` accepts only those that contain its fragments, and a `match_prefix` those
   with a fragment that starts with its letters.
3. One spelling consists of single letters, and one is the whole word. The only predicate that both satisfy is the prefix of the first letter.
4. A REST source takes only a conjunction, so that prefix is its best filter, and nearly every text passes it. A native source also takes an OR, but needs
   alternatives for each way to split the start of each word, in every search.

The first is `pushdown: none`, and the rows of both are those of `~`.

## Attempt
The second was built for words of Latin letters: it pushed the OR of the word's prefixes, each as a whole word, and matched leniently in the engine. That finds
`kickback` with a soft hyphen. It was discarded after a walk over 10,000 rows of an unordered source, of which 100 have `invoice` and the others `in`:

- The walk took 223 requests instead of 4, because `in` is one of those prefixes.
- A stored token got `source_changed`, since its cursor belongs to the narrow filter. A trait in new tokens would avoid that.
- The unchanged code gave 75 rows with `may_repeat` for a new token that had 50 left. Released nodes ignore an unknown trait, so only a new token format prevents this.
