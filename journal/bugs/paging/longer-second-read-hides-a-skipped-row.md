# One deletion hid the row after a short reply

- **Found by:** an independent test of random REST APIs that hide rows after their limit and link to the next offset. 62fbb870 lost such rows too.
- **How it showed:** With a deletion at about every seventh request, 114 of 600 walks over ties in an API without `{limit}` lost a row, some in exports that listed no source as unverified. With `paging.type: link`, one deletion lost a row in 3 of 50 walks.
- **Cause:** The deletion moved the first row of the next reply to the end of the earlier one. The second read of that reply passed, because it still started with the same rows.
  A range also followed the link after a cursor that names its last row, which gives the same rows after any shift, and after an empty reply, which the engine does not read again.
- **Fix:** A second read fails if its first further row is not in the later replies. A range names its last row after every short reply, and passes empty replies within one call that reads them again, as 62fbb870 did.
- **Cost:** A range reads a run of empty replies twice, and within one `source_timeout`. Fifty walks with such a run took 3,219 requests, against 2,317 before and 1,741 with 62fbb870.
- **Open:** Any other stream whose opaque cursors hide an offset still loses a row that a deletion moves into an empty reply. The source is listed as unverified.
  Only a second read of each empty reply shows that. It would double the requests of every sparse source, also of those whose cursors hold a key, and was not tried.
- **Tests:** `TestDeletionAfterAShortReplyWithALinkLosesNoRow`, `TestDeletionWhileEmptyRepliesArePassedLosesNoRowOfARange`, and the expected failure `TestDeletionAfterAnEmptyReplyWithALinkLosesNoRow`.
