# `person:` missed a name in a keyword

- **Found by:** an independent test of queries and matching.
- **How it showed:** `person:dana` found 1 of the 6 rows of a table that `participants:"Dana Weiss"` found, and missed `Name <address>` in `custodian`.
- **Cause:** An identifier was compared with a keyword as a whole. So was `to:"Dana Weiss"` without `to_name`.
- **Fix:** In `Grammar7` both match a full name by its words in any name order, and `person:` reads `custodian` as a field that names people. A source that compares a keyword by its own rules is asked for each order of the name.
- **Cost:** MySQL scans the column for the words of such a name, and so does PostgreSQL without [two further indexes](name-in-keyword-reads-every-row.md).
- **Test:** `TestEveryTermFindsAFullNameInEveryField`, `TestPersonFindsAnAddressInsideACustodian`, `TestSourceWithItsOwnRulesIsAskedForEachOrderOfAName`, `TestNameInAKeywordIsPushed`
