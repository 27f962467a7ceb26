# A failing second pass refused the last page of a time order

- **Found by:** an independent test of the REST guards.
- **How it showed:** With offset paging, ties at the end and one 503 in 25 requests, retries of the last page failed. dfc307c served it.
- **Cause:** The pass was optional only for cursors and the order `source`.
- **Fix:** It is optional in every order, and one probe gives both the id and the time of the last row.
- **Cost:** Such a list ends as unverified.
- **Test:** `TestTimeOrderEndsUnverifiedIfItsSecondPassKeepsFailing`.
