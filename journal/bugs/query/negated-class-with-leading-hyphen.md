# A grant ignored an exclusion with the class `[!-_]`

- **Found by:** an independent test of grants with sign-in.
- **Symptom:** The grant `["*", "-mail[!-_]*"]` was accepted and included `mailbox`.
- **Cause:** `[!` became `[^`, after which `path.Match` rejects an unescaped hyphen. A malformed pattern matches nothing.
- **Fix:** The hyphen is escaped, so it is literal as in a shell.
- **Cost:** None.
- **Test:** `TestLeadingHyphenOfANegatedClassIsLiteral`.
