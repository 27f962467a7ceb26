# `--originals` made a finished export incomplete after a source without originals was retired

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** Each row of that source was reported as lacking its original.
- **Cause:** Only the checkpoint said that the source had none. In a manifest, a missing `has_content` can also mean an older writer.
- **Fix:** The manifest says `rows_only`.
- **Cost:** One more member. A manifest without it still reports those originals as missing.
- **Test:** `TestSourceWithoutContentThatIsRetiredAfterTheExportLacksNoOriginal`
