# Open: a scan under a tight undeclared quota gets no page

- **Found by:** the scheduler's tests.
- **How it shows:** A page that needs hundreds of requests, at a source that allows one in 2 s, is refused with `timeout` after 100 times `source_timeout`. Each retry starts again.
- **Cause:** Only declared `limits` shorten a page.
- **Why it is open:** A page that ended at a refusal would depend on the load, so a token would give other pages on other nodes. A page that waits without a bound is [an earlier bug](many-slow-replies-hold-a-page.md).
  No other fix was tried. An export, `allow_incomplete` and declared `limits` each reach the end.
- **Test:** `TestScanUnderATightUndeclaredQuotaGetsAPage`, which is expected to fail.
