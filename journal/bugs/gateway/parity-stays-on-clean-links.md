# Two lossy sites kept parity on all clean links

- **Found by:** an independent test of the shared losses.
- **Symptom:** With 0.3% loss at 2 of 20 sites on real TCP, the 18 clean links had parity on and off for all 90 s of a run, and carried up to twice their bytes. Now they drop it after 25 s, with the same p99.
- **Cause:** A link drops the parity of shared losses after 300 replies without a loss of its own, but that count restarted whenever the shared losses expired.
  Those of two links among 20 expire and return every few thousand replies, before a clean link has had 300.
- **Fix:** The count restarts only after 10,000 replies of the node without shared losses.
- **Cost:** A link that was clean beside lossy ones and turns lossy within that time has to see its own loss, or be told by its gateway.
- **Test:** `TestCleanLinksDropParityBesideLinksWithIntermittentLosses`, `TestCleanLinkGetsParityAgainInALaterEpisode`.
