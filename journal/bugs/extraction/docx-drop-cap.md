# A drop cap split its word

- **Found by:** an independent test of connectors.
- **Symptom:** `Siemens` was read as `S` and `iemens`.
- **Cause:** Word stores a drop cap as a paragraph of its own.
- **Fix:** The end of that paragraph is an optional word break.
- **Cost:** None.
- **Test:** `TestJoinsADropCapWithItsWord`.
