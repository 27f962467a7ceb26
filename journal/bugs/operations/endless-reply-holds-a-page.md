# A source that never finished its reply held a page without a bound

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** 2 KiB of white space a second gave no response in 150 s, with `allow_incomplete` and `source_timeout: 1s`.
- **Cause:** The timeout counted only silence. The new test also showed the opposite fault: with `allow_incomplete`, a read of many small requests was cut after one timeout, because the breaker ignored their progress.
- **Fix:** A read may spend 100 times `source_timeout` at the source, or 20 times for a page with `allow_incomplete`. It then fails with `timeout`, so no clock decides the rows of a complete page. The breaker counts completed requests as signs of life.
- **Cost:** A link that needs longer for one reply needs a smaller `max_page_size` or a longer `source_timeout`.
- **Test:** `TestReplyThatNeverEndsTimesOut`.
