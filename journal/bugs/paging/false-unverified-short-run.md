# A run of ties that fits in a reply was listed as unverified

- **Found by:** the engine's fuzzers.
- **How it showed:** Seed 74001023 of `TestLiveTies`.
- **Cause:** The reader did not repeat a request with a greater limit if the last one had the greatest, even if that had another cursor.
- **Fix:** It compares the cursors too.
- **Test:** that seed
