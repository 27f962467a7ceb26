# Some checks passed without the case that they claimed to cover

- **Found by:** a review of the changes of tests up to 62fbb870.
- **How it showed:** The promise check with 1,000 sources compared no previous page. Its other scenarios had no REST source with unordered ties and `null_keys`. The tests of cut replies and withheld rows refused stripes, and the term report's had no hedging.
- **Cause:** Those cases depended on timing, so they could be neither required nor kept from failing now and then.
- **Fix:** Each now occurs by construction, and is required.

| Check | How the case is made |
| --- | --- |
| `e2e/promises` | A scripted client takes a page before the faults. After them it reopens that page, repeats each move, searches a failing source, and changes each kind of ties while its position is among them. |
| `TestCutReplyChangesNoToken`, `TestWithheldContentChangesNoPage` | `stripe.ForcesNewLinks` gives a link stripes whatever its timing, and the test's site joins them before it cuts or edits the reply. A stated loss would not suffice, since a process that is short of CPU uses no stripes. |
| `TestTermReportReadsAgainOnlyWhatItHedges` | The source never answers one request. The requests that it gets twice must not outnumber the node's hedges. |

The promise check also rejected, now and then, the mark that `fedsearch export` gives a second version of an exported row. It accepts that mark if the export has an earlier version.
