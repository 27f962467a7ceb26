# Ordinary searches read most of an OpenSearch index

- **Found by:** an independent test of the fixes to the stores.
- **How it showed:** On 200,000 documents, `Ito` took 18 s instead of 44 ms, a list of 100 names 60 s, and one of 100 addresses 19 s. Their hit counts became estimates.
- **Cause:** The filter for a word that a zero-width space splits required neither its first letter nor adjacent fragments, so "to" passed for `Ito`. An address was searched by its longest words, which are those of the domain.
- **Fix:** The filter requires the first fragment, and a rare fragment or a phrase of common ones. An address is searched by its local part. A query that would exceed the cluster's limit on clauses leaves its words to the engine.
- **Cost:** One scan of the term dictionary for each first letter. Lists, short prefixes and short words outside ASCII still read documents that do not match. A keyword that names people, and has `ignore_above` but no text field,
  reads every document: a long list beside a short array element leaves no trace in the index.
- **Test:** `TestPushedTermsMatchLeniently` (`OrdinaryTextIsNoHit`, `EverySplit`, `SparseKeyword`)
