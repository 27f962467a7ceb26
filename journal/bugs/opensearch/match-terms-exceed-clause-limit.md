# Four ordinary words exceeded the clause limit of OpenSearch

- **Found by:** an independent test of the word queries, with random lists on a real server.
- **How it showed:** `beforehand OR therefore OR information OR nonetheless` over four text fields always failed with `unreachable` and status 500. Two or three of those words worked.
- **Cause:** Common terms can spell these words in many ways, and each way is a `match` query. The connector counted that as one clause, and Lucene counts one for each term.
  `beforehand` alone took 62 more than were counted.
- **Fix:** The budget of a word and the check of the whole query count each term, and also the `match_all` that the cluster adds to a lone `must_not`.
  A walk that began before token format 7 keeps its query.
- **Cost:** Words above the budget of 700 clauses get the less selective shared clauses, also if the query would have stayed within 1,024.
- **Test:** `TestPushedTermsMatchLeniently/WordsWithManySplits`.
