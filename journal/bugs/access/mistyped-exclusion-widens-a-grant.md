# A mistyped exclusion in a grant excluded nothing

- **Found by:** a review of the exclusions in grants.
- **How it showed:** `["*", -mail-frr]` granted `mail-fr`. So did `"^mail-fr"`, `" -mail-fr"`, `"-mail-[!]"` and an unquoted `!mail-fr`, which is a YAML tag.
- **Cause:** Only the syntax of `path.Match` was checked. The `sources` of a request already refuse an entry without a match.
- **Fix:** The configuration is refused, with the group and the element. A granted name or pattern may still match no source, as every release allows.
  A tag is refused anywhere in the file, since it also emptied a password or an element of `exclude_folders`.
- **Cost:** A source and its exclusions must be removed together.
- **Test:** `TestGrantWithAnIneffectiveExclusionIsRefused`, `TestUnambiguousGrantOpens`.
