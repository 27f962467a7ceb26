# Health probes held their connections while they waited for each other

- **Found by:** an independent test of the [memory leases](largest-requests-exceed-memory-limit.md). No release had it.
- **How it showed:** With the default settings, 30 IMAP sources of one account whose first mail had 700 KB gave `timeout` to a search after 24 s. The server was idle.
- **Cause:** A probe above 64 KiB waited for one of four slots while it read a reply, and so held a connection of the account's pool. The probes that had a slot waited for a connection, and so did the searches.
- **Fix:** A probe that finds no slot ends its read, waits with nothing held, and reads again. The next probe of that source waits before its request.
- **Cost:** Such a source gets one more request, when its first row first turns out to be large.
- **Test:** `TestProbesOfLargeRowsHoldNoConnectionWhileTheyWait`.
