# A keyword indexed before `ignore_above` was raised is missed

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `value:kickback` missed a document written under `ignore_above: 5`, once the setting was raised or removed.
- **Cause:** The mapping does not show its past, and the cluster does not index old documents again.
- **Fix:** Open, and not attempted in code. Only `_source` tells such a document from one without the field, so every keyword search would have to read all of those. `_update_by_query` indexes them.
- **Cost:** None.
- **Test:** `TestKeywordIndexedUnderALowerIgnoreAboveMatches` is expected to fail
