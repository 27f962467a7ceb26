# A query with one term on each line was refused

- **Found by:** a review of the fix for pasted lists, which compared queries with the previous release.
- **How it showed:** Three lines such as `from:dana@north.example`, `invoice` and `overdue` were refused as a pasted list, and so were four lines of words. So was the catch-up of an export with such a query.
- **Cause:** Any field name before two further lines was taken for the start of a list.
- **Fix:** The refusal needs a field whose lists are pasted or a minus, items of one kind, and no other term on a line of its own. Otherwise up to six lines have a notice.
- **Cost:** `custodian:dana` or `-draft` before nothing but two lines of plain words stays refused, since a pasted column has the same form.
- **Test:** `TestQueryWithOneTermOnEachLineKeepsItsMeaning`
