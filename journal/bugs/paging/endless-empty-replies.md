# Empty replies with new cursors give empty pages almost without end

- **Found by:** a review of the documented limits.
- **How it shows:** A walk reports `cursor_loop` only after 1,048,576 empty replies.
- **Cause:** No cursor or row recurs, so only a count can end the run.
- **Attempt:** A bound of 10,000. It was undone, since it refused a healthy source with a longer run, which earlier releases walk to its end.
- **Proof:** For any n, one source sends empty replies with the cursors 1, 2, 3 and so on without end. Another sends the same replies up to cursor n,
  and then a row. An opaque cursor is known only from the reply before it, so both answer any n requests alike. The first needs a refusal, and the
  second its row. So each bound refuses a healthy source, and a lower one refuses more.
- **Kept:** From the 64th empty reply on, each request has the greatest limit, so that a source that applies the limit before its filter needs fewer replies.
- **Test:** `TestEndlessEmptyRepliesAreRefusedWithinAThousandPages` is expected to fail. `TestLongRunOfEmptyRepliesIsNoLoop` covers the healthy source.
