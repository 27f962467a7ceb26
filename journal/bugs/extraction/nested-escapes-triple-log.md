# Nested percent escapes tripled the text of a log

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** An access log with redirect URLs was listed as `too large`.
- **Cause:** The whole line was repeated for the inner escapes.
- **Fix:** Only the URL is repeated.
- **Cost:** A phrase cannot run from the fully decoded URL into the words beside it.
- **Test:** `TestDecodeRepeatsOnlyTheURLWithNestedEscapes`.
