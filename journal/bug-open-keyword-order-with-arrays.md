# Open: an order by a keyword that is sometimes an array is refused

- **Found by:** an independent test of the engine with irregular values.
- **How it shows:** A source has `ordered_by` on a keyword, and sends some of its values as arrays. The page fails with `cursor_loop`. Without `ordered_by` the source is read as unordered.
- **Cause:** The key of such a row is the JSON text of its array.
- **Why it is open:** No fix was built. Stored positions hold that text and its hash, so a key from the first element needs new key rules in the token.
- **Test:** `TestOrderByAKeywordThatIsSometimesAnArrayIsNoLoop`, which is expected to fail.
