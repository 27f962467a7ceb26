# A deep bookmark that `run_ahead` had refused stayed refused after the repair

- **Found by:** the project's own review of the guard.
- **How it showed:** Beyond 128 replies, the token got `cursor_loop` until the guard was turned off.
- **Cause:** The ahead cursor has passed the faulty link, so it still meets the main one. Only a replay from the first row within one request told the two cases apart, and that was bounded.
- **Fix:** An alarm means that the main cursor is inside a cycle that is no longer than the consumed rows. The main cursor therefore reads on alone. If a row comes again, the page is refused.
  If none does within that many rows, a search gives the guard new cursors. This replaces the bounded replay at every depth.
- **Cost:** A refused page reads one lap of the cycle, however long. The first page after the repair reads as many rows as were consumed, and then searches from the first row.
- **Test:** `TestDeepWalkWithTheRunAheadGuardContinuesAfterARepair`.
