# A gateway matched the first release's bookmarks by later rules

- **Found by:** an independent test of upgrades and reloads.
- **Symptom:** `-from:dana@example.com` lost 25 of 50 rows.
- **Cause:** The protocol does not say whether a predicate is lenient, and the gateway assumed so.
- **Fix:** A request that keeps the source order belongs to a walk of token format 1, and gets strict predicates.
- **Cost:** None.
- **Test:** `TestWalkOfFormat1KeepsItsMatchingRules`.
