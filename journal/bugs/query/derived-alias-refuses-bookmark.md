# A derived alias made a stored bookmark fail

- **Found by:** a review of the fix for aliases, with tokens of the previous release.
- **How it showed:** In an unordered source with an alias of `from`, one insertion gave such a token `source_changed`. The previous release continued.
- **Cause:** Every row gained `ALIAS_name`, so the hash of the anchor in the token said that it had been edited.
- **Fix:** The rows of a walk that began with format 6 or earlier have only the declared aliases.
- **Test:** `TestWalkOfFormat6GetsNoDerivedAlias`
