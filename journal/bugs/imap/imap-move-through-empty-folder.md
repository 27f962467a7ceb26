# A mail that was moved twice during an IMAP request was lost

- **Found by:** an independent test of clients and connectors, on Dovecot.
- **How it showed:** 7bad3e9 lost one mail in 1,708 walks over busy mailboxes, in `oldest`. Two moves before chosen commands lost it every time, in `interleave` too.
- **Cause:** The mail left its folder before the search. During the second listing it moved on, after the STATUS of its target and before that of the folder between.
  Only that folder had grown, and it was ignored because it was empty.
- **Fix:** An empty folder that has grown counts if another folder has lost a message. The time orders have done so since the second fix of
  unrelated arrivals and deletions, and the interleave now does too.
- **Cost:** Mail that passes through an empty folder, beside a deletion elsewhere, repeats the request once.
- **Test:** `TestMessageThatMovesThroughAnEmptyFolderIsDelivered`.
