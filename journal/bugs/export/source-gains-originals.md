# A rerun did not save the originals of a source that had gained them

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** An export against a gateway of 4153d1c saved no mail, and `--originals` after the upgrade added nothing.
- **Cause:** Only missing originals caused a second pass.
- **Fix:** So does a source that has gained `has_content`. The first manifest still says complete, since such a node does not say that originals exist.
- **Cost:** One request in a rerun with `--originals`.
- **Test:** `TestRerunSavesTheOriginalsOfASourceThatHasGainedThem`
