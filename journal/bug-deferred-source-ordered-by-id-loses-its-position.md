# A source that is ordered by id loses its position among deferred ones (open)

- **Found by:** the generator of `TestChangesInDeferredSources`, in 6 of its first 1,000 seeds: 22, 337, 353, 355, 507 and 575.
- **Symptom:** `source_changed`, "the source has no key to find the position by", for a changed source with `ordered_by: id`.
- **Cause:** `verify.CanVerify` is false for such a source if the position lacks `LastID`. Probably the token had no space for it; that was not traced.
- **Fix:** Not attempted.
- **Test:** Those seeds of `TestChangesInDeferredSources` are expected to fail.
