# `check` passed a file that `serve` refuses

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Exit code 0 although the directory of `audit_log` was missing.
- **Cause:** Only the node tested that, `debug_listen`, and the hashes of the source names.
- **Fix:** `check` tests all three.
- **Cost:** None.
- **Test:** `TestSettingThatPreventsTheStartIsAFault`.
