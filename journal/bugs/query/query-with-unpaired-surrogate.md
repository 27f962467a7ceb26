# A query with an unpaired surrogate searched for other text

- **Found by:** a review of the fixes of the web page.
- **How it showed:** The escape was read as U+FFFD.
- **Cause:** The JSON decoder replaces it.
- **Fix:** The request is refused, like one that is not UTF-8.
- **Cost:** None.
- **Test:** The cases of invalid bodies in `internal/service/server/request_test.go`
