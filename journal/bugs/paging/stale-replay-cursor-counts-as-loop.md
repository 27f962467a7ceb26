# A stored replay cursor was taken for a loop

- **Found by:** a new seed of `TestChangesBeforeMostRequests`.
- **How it showed:** A changing source without a loop failed with `cursor_loop`.
- **Cause:** The rows had changed between two recovering pages, so the reply to the stored cursor overlapped the window that was read again. That counted as a cursor that leads back, although the next read of the same rows did not repeat it.
- **Fix:** The overlap of a stored replay cursor is discarded when the next attempt starts.
- **Cost:** None.
- **Test:** `TestChangingSourceWithEmptyRepliesIsNotRefusedForALoop`
