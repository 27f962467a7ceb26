# `! mail-fr` granted mail-fr

- **Found by:** a reading of the code by the author of the earlier fix.
- **How it showed:** The list `["*", ! mail-fr]` opened, and gave every source.
- **Cause:** YAML reads a lone `!` as a tag, and the parser leaves it out of its node.
- **Fix:** An unquoted value whose node starts at such a `!` is refused like any other tag. A quoted one stays valid, as in `! '*'`.
- **Cost:** None.
- **Test:** `TestGrantWithAnIneffectiveExclusionIsRefused`.
