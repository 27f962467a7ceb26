# A cycle with an empty reply was never refused

- **Found by:** an independent test of the paging core.
- **How it showed:** Empty pages came without an end. The new fuzzer also found tokens that stayed refused after the repair of such a source.
- **Cause:** A page ended at an empty reply and forgot its attempts. Brent's algorithm can also keep the hash of an empty reply, whose cursor is new in each lap.
- **Fix:** After a cursor has led back, one batch goes on until a new row or a refusal. 17 such replies without a new row are a loop. Cursors from a token are replaced once before a loop is reported.
- **Cost:** Up to 512 replies in one page.
- **Test:** `TestCycleWithEmptyRepliesIsRefused`, `TestRandomCycleWithEmptyRepliesIsRefused`
