# A mistyped column in a ServiceNow scope selected every record, or none

- **Found:** A review of the manual.
- **Cause:** ServiceNow drops a condition on an unknown column. With the property `glide.invalid_query.returns_no_rows`, the query matches nothing instead.
- **Fix:** For each column of the scope, a contradiction must match no row. If the scope matches none, a tautology must match one. Otherwise the page is refused with the column's name.
  An independent test added the columns that are typed with a capital letter or a space.
- **Cost:** One request, and one to three for each column, at the first search of each process.
- **Test:** `TestServiceNowScopeWithAnUnknownColumnIsRefused`, `TestScopeColumnsOfServiceNow`, `FuzzListScopeColumns`.
