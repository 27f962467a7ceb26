# A retired source without originals made an export incomplete

- **Found by:** an independent test of exports.
- **Symptom:** A source was retired after its last row and before the export's end. Each of its rows then had a missing original.
- **Cause:** Nothing recorded that it had no `has_content`.
- **Fix:** The checkpoint records that at the start of each run.
- **Cost:** A longer checkpoint file.
- **Test:** `TestRetiredSourceWithoutContentLacksNoOriginal`.
