# A changing unordered source was refused for a loop

- **Found by:** the generator of `TestChangesInDeferredSources`, in 5 of its first 2,000 seeds. No release had this bug.
- **How it showed:** `cursor_loop` for a source without a loop, which changed between the requests of a page.
- **Cause:** In seed 760, a read across an early join of a long window differed because the source had changed there. `confirmLoop` repeats only the last 32 replies, so it did not see the change. The other four seeds pass since [another fix](stale-replay-cursor-counts-as-loop.md) or one beside it.
- **Fix:** The rows on both sides of that join are read again, and a difference starts a replay.
- **Cost:** Two requests before such a refusal.
- **Test:** Seeds 14, 760, 795, 1235 and 1963 of `TestChangesInDeferredSources`.
