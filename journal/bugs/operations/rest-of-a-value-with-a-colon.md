# The rest of a cut value was dropped, or shown in an error

- **Found by:** an independent test of the check of mappings in braces.
- **How it showed:** The request body `{q: a, b:, c: d}` was sent with the key `b:`. The error for `{password: a,b:c}` quoted `b`, and advised a space that would have cut the value.
- **Cause:** The YAML parser keeps a colon before a comma in the key, and the check took it for a separator. It read every `b:c` as a missing space.
- **Fix:** A separator must follow the key's text. A key that touches the comma gets the error that omits it.
- **Test:** `TestCommaInsideBracesDropsNoValue`.
