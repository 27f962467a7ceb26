# Open: an unmarked repeat among deferred sources

- **Found by:** a new seed of `TestChangesInDeferredSources`, 33000164. It was not shown on a real node.
- **How it showed:** In a federation that does not fit the token, a changing source repeated a row without `may_repeat`.
- **Cause:** Not found.
- **Fix:** None was tried.
- **Test:** `TestRepeatsOfAChangingSourceAmongDeferredOnesAreMarked` is expected to fail.
