# The run-ahead guard brought back a replaced member

- **Found by:** a review of the overlay.
- **How it showed:** A constant or an alias appeared twice in `fields`.
- **Cause:** The guard parsed the JSON of each row again.
- **Fix:** It drops the replaced members after that.
- **Test:** `TestReplacedMemberDoesNotReturnBehindTheGuard`
