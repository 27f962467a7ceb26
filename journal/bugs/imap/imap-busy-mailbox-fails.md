# Unrelated arrivals and deletions failed IMAP pages

- **Found by:** an independent test of fixes to connectors.
- **How it showed:** With four of each a second and a round trip of 200 ms, 5 of 6 searches ended in `unreachable`. dfc307c finished all.
- **Cause:** Any removal beside any arrival counted as a move, and repeated the request.
- **Fix:** A time order searches the new UIDs. The interleave ignores removals from folders that the request does not read, and after one repetition leaves the arrivals to its second pass.
- **Cost:** Those searches take about twice as long as with dfc307c.
- **Second fix:** The last page of an interleave still failed if two folders kept growing and one also lost mail, and a time order if a listed message was deleted in every attempt.
  Both now search the new UIDs within the request, and check that they still exist. One that is gone matters only if another folder lost a message, and then the next new UIDs
  are searched, up to three times. A time order drops the key of a message that it has found again in another folder. This takes further round trips only in place of a repeated attempt.
  A page is still refused if a message may have moved on in every round, or if its first message is gone before each of three downloads, as in dfc307c.
- **Test:** `TestWalkEndsUnderConstantArrivalsAndDeletions`; `UnrelatedChangesDuringARequest` and `RepeatedMovesDuringARequest` of `TestDovecot` and `TestCyrus`.
