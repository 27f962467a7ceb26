# A truncated address named a source that does not exist

Found by an independent test of the web page. An address cut inside `outage=mail-00` reported "mail" as unavailable.

- **Cause:** nothing showed that the last value was whole.
- **Fix:** a source name or a range counts only if another parameter follows it. It costs at most 6 characters.
- **Test:** the end of "an outage ends when its source answers…" in web/test/browser/paging.test.js.
