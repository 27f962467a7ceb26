# A term's figure in a report differed from its search

Found by independent tests of exports, of matching and of the guide for a matter.

- A term with a date counted no file that another term matched at its upload time. The row had only that time. It now lists its other times for the report,
  which evaluates the terms for each one that the scope accepts. Cost: a report with a dated term reads every file in scope that a term could match.
- The report did not name the sources that a term skips, nor its unknown custodians, since both checks read only the scope. They now read the terms too.
- With addresses as logins, each mail counted under the address and under its local part, and `CUSTODIAN` had both. `match.AppendCustodians` now serves the report and the load file.

Tests: `TestTermOfAReportCountsTheFilesThatItsSearchFinds`, `TestTermReportNamesTheSourcesThatATermSkips`, `TestTermReportCountsAMailboxUnderOneName`, `TestProductionNamesAMailboxOnce`.
