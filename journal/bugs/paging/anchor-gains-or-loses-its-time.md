# The position followed a row whose time was cleared

- **Found by:** an independent test of the reader of one source.
- **How it showed:** 179 of 249 unchanged rows were lost with no sign.
- **Cause:** The rows without a time count as ties of the position, in a fixed order. The edited anchor was found again among them.
- **Fix:** An anchor that has gained or lost its key counts as deleted.
- **Test:** `TestPositionDoesNotFollowAnAnchorThatGainsOrLosesItsTime`.
