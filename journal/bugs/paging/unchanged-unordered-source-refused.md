# Open: an unordered source without a change is refused with `source_changed`

- **Found by:** seed 9940199 of `TestChangesAroundThePosition`, which also fails on the previous release.
- **How it showed:** The page failed with "its rows moved during each attempt", although the model had recorded no change of that source.
- **Cause:** It has not been traced.
- **Test:** `TestUnorderedSourceWithoutAChangeIsNotRefusedAsChanged` is expected to fail.
