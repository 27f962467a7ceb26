# A check called sources checked without evidence

Found by an independent test of the operator's tools. It said "No new rows" after a refused second walk, called the files of an unreadable directory gone, and listed a mailbox again after a change of `constants`.

- **Cause:** the page had its own copy of the faults of the command's catch-up.
- **Fix:** it follows the rules of internal/ledger. The second walk borrows sources for the fields of the query and reads in groups that fit a token, and a source without it is named as not checked.
- **Test:** web/test/unit/check.test.js, and "the second walk runs although…" in web/test/browser/saved-work.test.js.
