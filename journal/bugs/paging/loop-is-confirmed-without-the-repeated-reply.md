# A loop was confirmed without the reply that it led back to

- **Found by:** the generator of `TestChangesBeforeMostRequests`.
- **How it showed:** `cursor_loop` for a source with opaque cursors that changed before most requests.
- **Cause:** A loop is confirmed by repeating at most 32 requests. The reply that first held the repeated row could be older than those. In another seed,
  the source kept changing, and yet gave both replies once more.
- **Fix:** A reply that leads back records the reply that it repeats, and the confirmation ends with both, in the opposite order.
- **Cost:** Two more requests for each such reply before `cursor_loop`.
- **Test:** `TestSourceThatKeepsChangingIsNotRefusedForALoop`. Its last seed fails without the fix. The other two do so only without the
  fixes of journal/bugs/paging/advancing-replays-count-as-expired.md and journal/bugs/paging/read-ahead-passes-the-scan-limit.md too, and pass with this fix alone.
