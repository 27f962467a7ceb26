# Arrays in the keyword of `ordered_by` gave a false loop

- **Found by:** an independent test of the core.
- **How it showed:** A source with the values `"ann"` and `["bob"]` failed with `cursor_loop` on every retry.
- **Cause:** An array was compared as its JSON text.
- **Fix:** The order by value compares the elements. A single string counts as one, and a missing value as none. The text and its hash stay in the
  position, so stored tokens name the same row.
- **Cost:** A string that is itself the JSON text of such an array is compared as one, unless the source keeps the bytewise order of its ids too.
- **Test:** `TestArraysInTheOrderingKeywordAreNoLoop`.
