# A deferred mail account lost a mail that was moved

- **Found by:** an independent test of recorded histories.
- **How it showed:** An account delivered over 1,000 mails in an extra slot during an outage. After one move into a read folder and one deletion, the moved mail never came, with no sign.
- **Cause:** A keyset dropped its digest after 1,000 rows, on the assumption that a token keeps the cursor of so deep a source. The count and the anchor then passed for a proof.
- **Fix:** The digest has no limit, and a position that is accepted without it lists its source as unverified.
- **Cost:** A deep keyset takes 3 more bytes while the token has space. A replay that spans several pages cannot check the digest, and is listed.
- **Test:** `TestDeepKeysetWithoutItsCursorNoticesARowThatHasMovedBack`.
