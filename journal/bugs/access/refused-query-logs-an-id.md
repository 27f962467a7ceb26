# The audit line of a refused query held an id

- **Found by:** an independent test of access control.
- **How it showed:** `id!=x`, `id>x` and an id after an unclosed quote were logged as typed.
- **Cause:** Only the value of a valid equality was hashed.
- **Fix:** The value after any comparison with `id` is hashed, except a numeric bound. An unclosed quote takes the rest of the text.
- **Test:** `TestReplaceIDValues`, `TestAuditLogHoldsNoIDOfAQuery`
