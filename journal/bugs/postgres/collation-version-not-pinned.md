# A new version of the collation of a PostgreSQL id was not noticed

- **Found by:** a reading of the stream formats.
- **Symptom:** A bookmark was accepted although a new C library or ICU can sort its ids differently. No loss was reproduced, since that
  takes two such libraries.
- **Cause:** The stream format held only the provider and the locale.
- **Fix:** It also holds the version in the catalog, which changes with `REFRESH VERSION` or a restore on another system. PostgreSQL
  records that of a database from release 15 on.
- **Cost:** Such an upgrade voids the positions in tables with text ids, unless their collation is `C`, also if the order is unchanged.
- **Test:** `TestWalkIsRefusedAfterANewVersionOfTheCollationOfItsIDs`.
