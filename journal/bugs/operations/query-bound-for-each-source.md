# A long query was bound and compiled for each source

- **Found by:** an independent test of the limits.
- **How it showed:** A report of 2,000 words over 60 IMAP sources took a node to 970 MiB at a limit of 512.
- **Cause:** Sources shared the divided filter and its matcher only if their connector did not classify predicates, which all but native sources do.
- **Fix:** A node and a gateway bind the query once for each schema. A division records the classifier's answers, and serves every source that gives the same ones.
  Sources whose searched fields differ still need a filter each, which [a lease now covers](largest-requests-exceed-memory-limit.md).
- **Test:** `TestSourcesThatClassifyAlikeShareOneMatcher`.
