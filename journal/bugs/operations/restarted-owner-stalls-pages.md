# A restarted owner stalled every page while its successor served a download

- **Found by:** an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With two nodes, `max_concurrency: 16`, `source_timeout: 30s` and one download, a page took 29.6 s after the owner restarted.
- **Cause:** A new node used its own vote only once no voter denied it, or after `source_timeout`. A node with a download denies its vote until the download ends.
- **Fix:** A voter reports the slots that it uses. A new node uses its own vote within the slots that remain.
- **Cost:** None.
- **Test:** `TestRestartedOwnerServesPagesBesideTheDownloadsOfItsSuccessor`.
