# The Go client did not retry a passing `source_changed`

Found by a review of the documents. Rows that move during a request fail it, although the same token works later.

Fix: the client retries that code. Cost: a lasting change is reported only after the retries.

Test: `TestSearchRetriesOnlyTransientFailures`.
