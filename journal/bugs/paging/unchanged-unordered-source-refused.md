# An unordered source without a change was refused with `source_changed`

- **Found by:** seed 9940199 of `TestChangesAroundThePosition`, which also fails on the previous release.
- **How it showed:** The page failed with "its rows moved during each attempt", in a source with offsets and one row in each reply.
- **Cause:** The row after the anchor had the predecessor's 16-bit hash by chance, as if the two had swapped. A search from the first row then drops the predecessor, but did so only for opaque cursors and page numbers.
- **Fix:** It does so for offsets too.
- **Test:** `TestUnorderedSourceWithoutAChangeIsNotRefusedAsChanged`.
