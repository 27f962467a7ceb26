# The requests beyond an empty reply refused healthy lists

- **Found by:** an independent test that compared random REST APIs with 62fbb870. No release had these bugs.
- **How it showed:** An API that answers an offset beyond its length with its first or last page was refused with `cursor_loop` or `invalid_response`. A list whose last reply held one row
  took 46 requests instead of 7, and was listed as unverified.
- **Cause:** [The request for hidden rows](rest-hidden-run-ends-a-list.md) took every row for a new one. The end after a short reply was confirmed from one row later, which needs two rows.
- **Fix:** Rows beyond an empty reply count only if a much greater offset does not give them too. A reply of one row is confirmed from one row earlier.
- **Cost:** One more request in each of these cases.
- **Test:** `TestListEndsAlthoughItsAPIRepeatsRowsBeyondTheEmptyReply`, `TestLastReplyOfOneRowLeavesTheSourceVerified`.
