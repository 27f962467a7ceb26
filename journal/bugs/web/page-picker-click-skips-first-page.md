# A click on Next that applied the source picker skipped the first page

An independent test of the web page found this. With changed ticks in the open source picker, a click on Next went from "Rows 1 to 50" to "Rows 51 to 100" of another search, whose first page was never shown.

A click outside the picker applies its ticks and starts a search. The same click then reached Next, which queued a move in that search.

Next now ignores a click that began while the picker had unapplied ticks. The user needs a second click to move on.

The test is "a click on Next that applies the source picker shows the first page of the new search" in `web/test/browser/statements.test.js`.
