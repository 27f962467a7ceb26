# The tests for a hidden cap and a false pushdown refused healthy REST APIs

- **Found:** An independent test of those two fixes, on mocks of 6,000 rows. Under a quota, the first or the last page got `rate_limited` at every retry.
  At 250 ms, such a page took over 30 s instead of 1 s.
- **Cause:** A second pass read the whole list inside one request: after an empty last reply, and for a text search that is ranked by relevance. The probe for the last row
  repeated its first request 16 times across rows without a time. A row that a search index still lacked counted as a false declaration.
- **Fix:** A process keeps hashes of the rows before each cursor and of finished passes. A pass ends at a rate limit and before a deadline. A ranked list is compared for 4 replies.
  The probe follows cursors. The sample omits rows of the last 5 minutes.
- **Cost:** 64 KiB for each source. A cap beyond a rate limit, and a false declaration in a long ranked list, are not noticed.
  The last page of a list whose order is unrelated to time still makes one pass.
- **Test:** internal/source/rest/second_pass_test.go.
