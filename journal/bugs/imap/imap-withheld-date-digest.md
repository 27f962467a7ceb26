# One change of the withheld dates in 126 went unnoticed

- **Found:** A review of the manual. A mail whose date a server began or ceased to withhold could be skipped, if other dates stayed withheld.
- **Cause:** The cursor had 7 bits for the digest of those mails, and cannot grow.
- **Fix:** 32 more bits, or 27 among copies, are stored as an XOR with a value that the next request knows, such as the UIDVALIDITY.
- **Cost:** While a source of one folder withholds a date, earlier releases refuse its cursors with `source_changed`.
- **Test:** `TestDigestSeparatesAllSetsOfWithheldDates`.
