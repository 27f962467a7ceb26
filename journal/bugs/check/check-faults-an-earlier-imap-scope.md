# `fedsearch check` faulted an unchanged IMAP gateway entry

- **Found by:** an independent test of the stores.
- **How it showed:** An entry of `dfc307c` with listed mailboxes or unsorted `exclude_folders` got a fault instead of advice.
- **Cause:** The scope's text gained a hash of the mailboxes and an order of the folders, and was compared byte for byte.
- **Fix:** For an entry of an earlier release, the comparison ignores both.
- **Cost:** None.
- **Test:** `TestIMAPScopeInTheWordsOfAnEarlierReleaseIsNoFault`.
