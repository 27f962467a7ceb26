# Keys were decoded wrongly, and their objects vanished

- **Found by:** a review of the known bugs.
- **Symptom:** With a store that only echoes `EncodingType`, omits it, or leaves `+` literal, a search lacked objects and ended as
  complete.
- **Cause:** The element alone selected the decoder. The download of a wrong key got `NoSuchKey`, and an empty listing by that same key
  counted as proof of deletion.
- **Fix:** Where decoders disagree, a listing by each candidate selects one. An object is deleted only if the request that listed it no
  longer does; otherwise it is withheld.
- **Cost:** Up to three listings for each of at most two keys, once a minute for each node and source. One listing after a deletion.
- **Test:** `TestDecodesTheKeysOfEveryStore`, `TestRejectsKeysOfAnUnknownEncoding`, `TestAKeyThatTheListingAltersIsWithheld`.
