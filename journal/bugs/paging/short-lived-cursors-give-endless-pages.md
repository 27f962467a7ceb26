# Cursors that expire before their second read give endless pages

- **Found by:** a tester who ran real nodes on sources whose cursors expire after two uses, or after 30 requests behind a gateway. `7bad3e9` does the same.
- **How it showed:** The walk of an unchanged source had neither ended nor failed after 400 pages. The source had 30 or 45 rows.
- **Cause:** The replay reaches the position, and the second read of the join meets an expired cursor. The page ends during the next replay. The count of
  expired replays is not in the token, so the next page starts it at zero and never reaches `maxExpiredReplays`.
- **Open, with no code tried.**
- **Test:** `TestWalkWithCursorsOfTwoUsesEndsOrIsRefused` is expected to fail.
