# A previous page that was recovering looked like the first page

- **Found by:** an independent test of the gateways.
- **Symptom:** A client that followed `previous_page_token` stopped with 1,400 rows unseen, after cursors had expired in a long run of ties.
- **Cause:** The empty page had neither that token nor `no_previous_reason`, and only its `next_page_token` led back.
- **Fix:** Both tokens of such a page continue the recovery.
- **Cost:** None.
- **Test:** `TestPreviousPageThatIsRecoveringLeadsBack`.
