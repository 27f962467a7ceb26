# New mail marked or repeated a whole mailbox

- **Found by:** an independent test of the fixes to IMAP.
- **How it showed:** Four finished folders of an interleave received mail. With one refused folder, all remaining rows had `may_repeat`. With two created folders, the mailbox was read again.
  With 300 folders, three grown ones and one deleted mail, the last 200 rows took 8.7 s instead of 0.4.
- **Cause:** The test for a [new UIDVALIDITY](imap-new-uidvalidity-repeats.md) took the hash of the refusal for a removal. The marked cursor has no trailer, and so tolerates only one created folder.
  And the test solved the same sums again at every folder that a request passed.
- **Fix:** The test allows for the refusal's hash. Before the trailer is dropped, the created folders are added to the removal hash. A request remembers the growth that it has solved.
- **Tests:** `TestNewMailInManyFinishedFoldersMarksNoEarlierMail`, `TestRequestSolvesTheSameGrowthOnce`.
