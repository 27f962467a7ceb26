# A deletion and an insertion between fixed pages hid a row

- **Found by:** the engine's fuzzers.
- **How it showed:** 11 of 18,000 exports lost a row.
- **Cause:** Only the earlier page of a join was read again.
- **Fix:** The later one is too.
- **Cost:** Three requests instead of two for each sequential join. `TestPageCost` has 4 round trips instead of 3 at p99 for fixed pages without a key.
- **Test:** `TestShiftThatIsUndoneBetweenFixedPagesHidesNoRow`. `TestShiftThatRecursForEachReadOfAFixedPageHidesNoRow` is expected to fail. A source can shift before every request, so that the row is always on the page that is not read, and no number of reads rules that out.
- **Proof:** Let the pages be `[a b c] [d e f] [x g h]`, with the first two consumed. In one history, `a` is deleted before each request for page 3, which
  gives `[g h]`, and a row replaces it before each request for another page. In the other, `x` was deleted, and the first row is only replaced at those
  times. Every request gets the same reply in both. `x` is unchanged in the first, yet no reply holds it, and refusing both refuses every walk of fixed pages whose first row is replaced.
