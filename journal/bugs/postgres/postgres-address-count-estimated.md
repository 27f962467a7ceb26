# The hit count of an address on PostgreSQL became an estimate

- **Found by:** an independent test of the fixes to the stores.
- **How it showed:** The count was not exact for an address in over 2,000 rows, or for a list of 100 addresses.
- **Cause:** The filter for an address inside a longer value is a superset, so the engine counted a sample. Each row was also charged the work of searching a mailbox.
- **Fix:** The server's count is exact if no counted row holds a mailbox. Only a row that may hold one is charged.
- **Cost:** Without the partial index on mailboxes, a count reads a table of up to a million rows, and estimates beyond that.
- **Test:** `TestHitCountOfAFrequentAddressIsExact`
