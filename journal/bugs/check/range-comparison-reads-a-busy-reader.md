# The check for omitted rows read a reader that was in use

- **Found by:** an independent test of that check, with the race detector.
- **How it showed:** A data race in split scans. No wrong row was seen.
- **Cause:** `Stream.Next` read the bound of a range while another goroutine read that range's next batch.
- **Fix:** It reads the bound only at the range's last batch.
- **Cost:** None.
- **Test:** Seed 71000637 of `TestChangesAroundUnreadableTimes`, with `-race`.
