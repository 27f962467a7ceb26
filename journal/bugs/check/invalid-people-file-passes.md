# `check` passed a people file with which no node starts

- **Found by:** an independent test of the operator's tools and access control.
- **How it showed:** A missing file, or one with a name twice, gave no fault.
- **Cause:** `checkNode` did not load it.
- **Fix:** It loads the file as a node does, and also tests that the audit log can be written.
- **Test:** `TestSettingThatPreventsTheStartIsAFault`.
