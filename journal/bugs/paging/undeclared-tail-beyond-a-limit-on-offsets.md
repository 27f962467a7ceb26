# Open: trailing rows without a time are lost beyond a limit on offsets

- **Found by:** an independent test of the [limit on offsets](offset-limit-refuses-the-last-page.md), on real nodes.
- **How it showed:** A native source sorted 5 rows without a time last in both orders, and served no offset above 1,000. Walks and counts were complete
  with 1,500 of 1,505 rows. The source was listed as unverified if it answered with an error, and not if it sent an empty reply.
- **Cause:** Its ranges omit those rows, and the read without a range cannot reach them. An empty reply passes for the end of the source.
- **Fix:** None was tried. An end that precedes the number of consumed rows could list the source as unverified, which would not deliver the rows.
- **Test:** `TestUndeclaredTailBeyondALimitOnOffsetsIsDelivered` is expected to fail.
