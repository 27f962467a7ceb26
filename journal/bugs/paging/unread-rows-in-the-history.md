# Unread rows entered the history of an unordered source

- **Found by:** seed 140003380 of `TestChangesBeforeMostRequests`. A later change altered the requests of that seed, so it passed with the cause still there.
- **How it showed:** Unchanged rows of an offset source never came.
- **Cause:** A replay sends its requests together. The reply with the anchor was answered before a deletion, and the replies to smaller offsets after it,
  so they held unread rows. Their fingerprints replaced the history. When the anchor was deleted, the position moved to the end of those rows.
- **Fix:** An earlier reply enters the history only if the history already holds its last six rows. Otherwise the old fingerprints stay in its place.
- **Cost:** No request. After an insertion at the end of such a reply, a later replay can repeat rows from there, with the mark.
- **Test:** `TestShiftedRepliesOfAReplayDoNotEnterTheHistory`
