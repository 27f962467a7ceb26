# Long replies stalled a scan on a slow link and exhausted memory

- **Found by:** an independent test of the fixes to IMAP.
- **How it showed:** Over 20 Mbit/s, with `allow_incomplete` and a `source_timeout` of 1 s, a word scan of 24,000 mails of 5 KB never passed row 6,200. 0.7.0 ended in three pages.
  At the default `memory_limit`, 4 of 30 concurrent scans got `overloaded`, and at 128 MiB 4 of 8.
- **Cause:** Each page began with a [reply of 16,384 messages](open-folder-resets-rotated-index.md#the-cost-to-a-word-scan), which outlasted its deadline. Every scan also held the memory of such a reply while it waited
  for a connection, and a page's lease keeps a charge below 8 MiB until the page ends.
- **Fix:** A long reply has at most as many rows as its page has read, so the first has 4,096 as before. A connector builds two long replies at a time, and charges 8 MiB for each.
  A search whose pinned file memory is below 80 MiB has none.
- **Cost:** `BenchmarkMailScan/plain` gave 55, 56 and 65 MB/s against 70 and 75 on a busy host, and a next page took 1.4 to 1.7 s instead of 0.9 to 1.0. A page can still read up to twice the messages that it needs.
- **What remains:** The bound is for each source, so concurrent scans of many Dovecot sources take up to 22 MB more for each.
- **An option that lost:** Shortening a reply when memory is short would make the tokens depend on the load.
- **Tests:** `TestLongScanReplyAtMostDoublesTheRowsRead`, `TestConcurrentScansHoldFewLongReplies`, `TestScanOfSmallMessagesHasLongerRepliesWithTheSameRows`.
