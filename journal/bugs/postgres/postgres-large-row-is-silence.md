# A large PostgreSQL row on a slow link blocked its source

- **Found by:** an independent test of recorded histories over real servers.
- **How it showed:** A row of 800 KB at a steady 1 Mbit/s gave `timeout` at every retry.
- **Cause:** Bytes were reported only for each whole row.
- **Fix:** They are reported as they are read.
- **Cost:** None.
- **Test:** `TestLargeRowShowsProgressWhileItArrives`
