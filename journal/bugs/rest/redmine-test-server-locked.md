# The Redmine of the tests sporadically refused an upload

- **Found by:** a CI run.
- **How it showed:** `TestOneQueryFindsEveryFormatOnEveryServer` got status 500 for an upload. Of about 2,100 uploads on three starved cores, one failed so, with `SQLite3::BusyException`.
- **Cause:** With the default journal of SQLite, a commit fails while another connection reads. Redmine reads in background jobs after an issue is updated.
- **Fix:** The test server uses a write-ahead log. The product is unchanged.
- **Cost:** None.
- **Test:** `TestRedmineAcceptsAWriteDuringARead`
