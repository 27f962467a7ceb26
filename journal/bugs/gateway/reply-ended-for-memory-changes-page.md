# A reply that is ended for lack of memory changes the page (open)

- **Found by:** the review of [cut replies](cut-replies-change-page.md).
- **Symptom:** One token gives other tokens, and a page that ends with `scan_limit` can end at another row. No walk loses a row.
- **Cause:** The node asks for the remainder of that one stream, which starts a new iterator and counts the replies without a match from zero.
- **Why it is open:** Only a replay of the whole request gives the same batches, since the streams of a site read on together. That needs the memory that was just refused, and repeats the work of every stream at an overloaded gateway.
- **Test:** `TestReplyThatAGatewayEndsForLackOfMemoryChangesNoPage`.
