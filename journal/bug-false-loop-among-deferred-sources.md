# A changing unordered source among deferred ones is refused for a loop (open)

- **Found by:** the generator of `TestChangesInDeferredSources`, in 5 of its first 2,000 seeds. It is a regression: dfc307c has no false loop in those seeds.
- **Symptom:** `cursor_loop` for a source that has no loop. Its opaque cursors hold a sort key, and it changes between the requests of a page.
- **Cause:** `replaceHint` in scan/escalate.go returns the error, and in seed 760 scan/join_check.go does. It was not traced further.
- **Fix:** Not attempted.
- **Test:** Seed 760 of `TestChangesInDeferredSources` is expected to fail. Seeds 14 and 795 pass (bug-stale-replay-cursor-counts-as-loop.md). Seeds 1235 and 1963 fail in the same way.
