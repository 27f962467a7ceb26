# A turn at the least or greatest time repeated rows

- **Found by:** an independent test of the paging core.
- **How it showed:** Previous and Next gave earlier rows again without the mark.
- **Cause:** The key after the greatest time was clamped to that time.
- **Fix:** Only the origin of the range is clamped.
- **Test:** `TestWalkTurnsAtTheLeastAndTheGreatestTime`
