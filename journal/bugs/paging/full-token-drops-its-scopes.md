# A full token did not notice another address of a source

- **Found by:** a review of the guarantees.
- **How it showed:** With about 115 sources, or with 60 and a long query, a bookmark continued in the rows of another `url` or account. All sources were listed as unverified.
- **Cause:** The plan left out the 14-bit scope hash of every source if those would weaken a class or refuse the search.
- **Fix:** Such a plan holds two sums of the hashes. If they match, every source is guarded. If one source has changed, their differences name it, and it is refused with `source_reconfigured`.
- **Cost:** Up to about 8 bytes, which decide no method and no slot. The checksum is a new last field of the plan in format 7.
- **Open:** Two changed sources cannot be named, and refusing all would void the positions of a hundred others. A token with no byte to spare has no checksum, and one at its least level drops the stream formats.
  The sources are then listed as unverified. `TestFullTokenRefusesTwoSourcesWhoseScopesHaveChanged` is expected to fail.
- **Test:** `TestFullTokenRefusesTheSourceWhoseScopeHasChanged`.
