# PostgreSQL comparisons dropped text that the server cannot cast

- **Found by:** an independent test of the database connectors.
- **How it showed:** `amount>1000` lacked `$1,250.00`, and a date lacked Unix seconds.
- **Cause:** Such text became NULL, and the comparison was pushed as exact.
- **Fix:** The statement keeps those rows, and the connector decides with the engine's matcher. The text is in the new member `unparsed_values`, so that a residual filter reads it too. Parsing more forms in SQL was rejected: it changes the sort keys, so stored bookmarks would skip rows.
- **Cost:** Those rows cross the network, and a hit count that includes one is not exact.
- **Test:** `TestComparisonsReadTextThatTheServerCannotCast`
