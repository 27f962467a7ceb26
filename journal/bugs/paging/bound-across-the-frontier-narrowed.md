# The tree of bounds narrowed a bound that began before the frontier

- **Found by:** an independent review of the tree of bounds.
- **Symptom:** `bounds.Decode` could return a greater `Low` than was encoded, if the bound began before the frontier and ended at or after it.
  No row was at risk, since the result still held the frontier, before which no stream has an unread row.
- **Cause:** `^` and `|` have the same precedence in Go, so the width of the root cell ignored the bits in which `Low` was below the frontier.
- **Fix:** The width is the greater of those of both ends. The format is unchanged.
- **Test:** `TestBoundThatStartsBeforeTheFrontierOnlyWidens`, `FuzzEncode`.
