# A false `pushdown` declaration loses rows of a REST source

- **Found:** A review of the manual. With an API that compares letter case, `owner:dana` misses `Dana`.
- **Cause:** The entry declares that the API returns every match, and the engine sees only what the API returns.
- **Fix:** A search first reads one page without its conditions, and is refused if the filtered list lacks a match of that page. That costs a round trip at the start of a list.
- **No fix exists for later rows,** short of ignoring the declaration. Take a source with the row `Dana`, and one without it. They answer every filtered request alike, and every unfiltered request that ends
  before that row. Only a search that reads all rows tells them apart, and that is a search without `pushdown`.
- **Narrowed:** A time bound that matches nothing is refused with keyset paging, and `fedsearch check` compares filters with a sample. The presets push only times and ids.
- **Test:** `TestFalsePushdownDeclarationLosesNoRow`. `TestFalsePushdownDeclarationLosesNoRowBeyondTheSample` is expected to fail.
