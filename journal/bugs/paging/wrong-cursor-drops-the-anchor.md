# A wrong cursor made a position forget its anchor

- **Found by:** `TestFaultyReplyIsRejected`, once [longer reads](../../decisions/longer-reads.md) let a walk go further on a source that serves its first page for ever.
- **How it showed:** The last consumed row of that source came a second time before the source was refused.
- **Cause:** A reply that ends the stream without the anchor can mean a deletion or a wrong cursor, and a search decides. The position had already been changed as for a deletion, so the search took the anchor for a new row.
- **Fix:** The position stays as it was until the search has decided. It costs no request.
- **Test:** `TestFaultyReplyIsRejected`, in the case `first page for ever` with the order `oldest`.
