# The browser's export hung or stopped without need

Found by checking the web page for the faults of the command's export. A silent stream was awaited forever, `source_changed` was not retried, and a resumed export asked again to drop an unsortable source.

- **Cause:** only `/healthz` was watched, which another node can answer. Drops were forgotten at a checkpoint, and only rows counted as progress.
- **Fix:** an export or a count resumes after two minutes of silence. Drops are repeated, `source_changed` is retried, and a new checkpoint is progress. It costs nothing.
- **Test:** "an export resumes after its stream has been silent…" and "an export keeps the drop of an unsortable source…" in web/test/browser/export.test.js.
