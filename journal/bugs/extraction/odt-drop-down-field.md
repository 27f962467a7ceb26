# The choices of an ODT drop-down field were not searched

- **Found by:** an independent test of files.
- **Symptom:** The selected choice was neither found nor listed.
- **Cause:** The choices are attributes of `field:param`, which had no rule.
- **Fix:** Rules for it, for the other form controls and for conditional text.
- **Cost:** None.
- **Test:** `TestReadsWordsThatRealProgramsSplit`.
