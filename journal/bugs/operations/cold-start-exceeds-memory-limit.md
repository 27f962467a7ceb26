# A burst takes a node that has just started above its memory limit

- **Found by:** an independent run of `workloads/overload-scans.yaml` with 2 cores, on a loaded machine.
- **Symptom:** A node of 512 MiB peaked at 574 to 781 MiB in its first seconds, and 311a144 at 590 to 724 MiB.
- **Cause:** Until a source's first reply, pages wait for its row size before they ask for admission. Nothing counted or bounded them,
  and each holds about 85 KB with 60 sources.
- **Fix:** Such a page holds a lease while it waits. Three runs then peaked at 472 to 480 MiB.
- **Cost:** In that first second, pages beyond the limiter's capacity and queue get `overloaded`.
- **Test:** `TestPagesThatWaitForTheFirstReplyFitInMemoryLimit`.
