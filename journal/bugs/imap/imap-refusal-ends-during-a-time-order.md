# The end of a refusal voided a time order

- **Found by:** a review of the known bugs.
- **How it showed:** If a folder or a mailbox was refused at the first page and opened later, the bookmark got `source_changed` for ever. A time order of 0.7.0 passed over a folder that Gmail hides with no sign,
  because naming it would have changed the digest and so refused the bookmark.
- **Cause:** The cursor holds a digest of what is withheld, and any difference was a refusal. A time order cannot go back for the messages that it has passed.
- **Fix:** The reply is one withheld row without a time, whose cursor has the new digest, as for Graph's mailboxes. The page is still refused if the cursor has no digest and the server is at fault,
  because that walk is complete so far and continues exactly after the fault. So it is after [a further refusal](further-refusal-during-a-time-order.md).
- **Cost:** The row takes a request of its own. At a position among the copies of a message, those come again with `may_repeat`.
  A source of one folder has no refused folders, and is still refused when other dates are withheld.
- **Tests:** `TestTimeOrderThatHasMetARefusalContinuesAfterItChanges`, `TestCompleteTimeOrderWaitsForTheEndOfARefusal`, `TestStoredTimeOrderNamesAFolderThatGmailHides`.
