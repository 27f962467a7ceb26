# An alias found fewer people than its field

- **Found by:** an independent test of queries and matching.
- **How it showed:** With `aliases: {custodian: owner}` and `participants: [owner]`, `custodian:` gave 1 of the 3 rows of `owner:`. No alias found a display name.
- **Cause:** The alias was copied before the field got its trait, and had no field of display names.
- **Fix:** All names of a field name people if one of them does, and an alias gets `ALIAS_name`.
- **Cost:** The rows of such a source gain the field `ALIAS_name`, and `participants:` reads the value under both names.
- **Test:** `TestAliasFindsWhatItsFieldFinds`
