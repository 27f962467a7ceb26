# `thread:` missed replies with no sign

- **Found by:** a test with inputs from public bug reports.
- **How it showed:** It found 2 of 3 messages whose replies have only `In-Reply-To`, and 1 of 3 with only `Thread-Index`.
- **Cause:** The thread is taken from the header of one message, and such a reply does not name the root.
- **Fix:** A `thread:` with a Message-ID has a `query_reading` notice that says so. These replies are still not found by it: only the parent links such a reply to the root, and a filter reads one row at a time.
- **Test:** `TestThreadOfAMessageIDHasANote`, and the expected failure `TestReplyThatNamesOnlyItsParentIsInTheThreadOfTheRoot`
