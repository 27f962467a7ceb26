# Unrelated arrivals and deletions failed IMAP pages

- **Found by:** an independent test of fixes to connectors.
- **How it showed:** With four of each a second and a round trip of 200 ms, 5 of 6 searches ended in `unreachable`. dfc307c finished all.
- **Cause:** Any removal beside any arrival counted as a move, and repeated the request.
- **Fix:** A time order searches the new UIDs. The interleave ignores removals from folders that the request does not read, and after one repetition leaves the arrivals to its second pass.
- **Cost:** Those searches take about twice as long as with dfc307c.
- **Still open:** If two folders keep growing, and one also loses mail in every attempt, the last page of an interleave can fail. A time order fails if a listed message is deleted in every attempt. A deletion beside an arrival may be a move, so accepting such a page could lose a message.
- **Test:** `TestDovecot/UnrelatedChangesDuringARequest`, `TestCyrus/UnrelatedChangesDuringARequest`; `TestWalkEndsUnderConstantArrivalsAndDeletions` is expected to fail.
