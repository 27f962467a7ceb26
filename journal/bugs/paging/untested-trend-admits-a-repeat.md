# A cursor that led back to the first row repeated three rows

- **Found by:** seed 9920029 of `TestRandomCycleRepeatsNoRow`.
- **How it showed:** An unordered source with row cursors gave one row a page and then led back. Its first three rows came again without `may_repeat`.
- **Cause:** A resume from a row cursor has no earlier time to compare, so the times still counted as both rising and falling. The earlier time of the repeated row then passed for a proof that it was new.
- **Fix:** While both trends hold and the history covers all consumed rows, the history decides.
- **Test:** That seed.
