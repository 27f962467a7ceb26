# A changing unordered source among deferred ones is refused for a loop (open)

- **Found by:** the generator of `TestChangesInDeferredSources`, in 3 of its first 1,000 seeds.
- **Symptom:** `cursor_loop` for a source that has no loop. Its opaque cursors hold a sort key, and it changes between the requests of a page.
- **Cause:** Not traced. The error is that of `newLeadBackError`.
- **Fix:** Not attempted.
- **Test:** Seeds 14, 760 and 795 of `TestChangesInDeferredSources` are expected to fail.
