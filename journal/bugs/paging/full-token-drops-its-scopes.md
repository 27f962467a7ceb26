# A full token did not notice another address of a source

- **Found by:** a review of the guarantees.
- **How it showed:** With about 115 sources, or with 60 and a long query, a bookmark continued in the rows of another `url` or account. All sources were listed as unverified.
- **Cause:** The plan left out the 14-bit scope hash of every source if those would weaken a class or refuse the search.
- **Fix:** Such a plan holds a Reed-Solomon checksum of the hashes, with 17 sums, or 9, 5 or 3 if those do not fit. It names up to 8 changed or removed sources, which are refused with `source_reconfigured`, and
  the others stay guarded. A restart enters the new hash in the checksum, so only the changes that are pending count. The first fix had two sums, and named one source.
- **Cost:** About 40 bytes, which decide no method and no slot. The checksum is a new last field of the plan in format 7.
- **Open:** Each further source that is to be named takes 28 bits, twice its own hash, so no checksum that fits names all. Refusing every source instead would void the positions of a hundred others
  whenever nine are removed. A token with no byte to spare has no checksum, and one at its least level drops the stream formats.
  The sources are then listed as unverified. `TestFullTokenRefusesNineSourcesWhoseScopesHaveChanged` is expected to fail.
- **Test:** `TestFullTokenRefusesEachOfSeveralSourcesWhoseScopesHaveChanged`, `TestRestartedSourcesLeaveTheChecksumFreeForFurtherChanges`, `TestRetiredSourcesLeaveTheOthersOfAFullTokenGuarded`.
