# A detail whose pages repeat counted as complete

- **Found:** An independent test of the presets, with an API that ignores `startAt`.
- **Cause:** Repeated rows counted toward the total. Likewise a deletion between two pages skipped a row, and a paged detail without a total
  ended after one page.
- **Fix:** Only new rows count, by id or else by their text. A repeat or a lowered total makes the detail withheld. Without a total, an
  empty page ends it.
- **Cost:** One more request for each paged detail without a total.
- **Test:** `TestPagesOfADetailAreReadOrListed`.
