# A request with bad credentials left no audit line

- **Found by:** an independent test of the audit log.
- **How it showed:** A search that got 401 had no line, although the manual promised one for each well-formed refusal. Neither had a refused origin.
- **Cause:** Only a decoded request was audited, and decoding follows authentication.
- **Fix:** These refusals get a line with their action and address. The body is not read, so an anonymous caller can write no query to the log.
- **Cost:** A node writes at most 1,000 such lines at once and then 10 a second, so a flood shares lines. Without a bound, anyone
  could fill the disk, and a failed write refuses every search.
- **Test:** `TestRefusalsBeforeAuthenticationAreAuditedWithoutTheirText`.
