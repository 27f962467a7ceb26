# The search command gave wrong advice and ignored a start time

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** A failed previous page advised `--allow-incomplete`, which gave the same error. `--start-time` with the token of another walk
  was ignored. Rows that had arrived before row 1 were said to precede "the start time".
- **Cause:** The hint ignored the direction, the flag was removed unchecked, and the footer assumed a start time for each negative offset.
- **Fix:** The hint names `--drop-sources`, a start time that differs from that of the page is refused, and the footer says "before row 1".
- **Cost:** None.
- **Test:** `TestPreviousPageIsNotAdvisedToAllowIncomplete`, `TestSearchRefusesAStartTimeThatItsTokenLacks`,
  `TestFooterNamesNoStartTimeForArrivals`.
