# A previous page had wrong rows when its plan was encoded again

- **Found by:** a comparison of the pages that `dfc307c` and the new build give for the same stored tokens, on Dovecot.
- **How it showed:** A stored `previous_page_token` of a search for a word gave other rows, in the opposite order.
- **Cause:** Such a token adopts the source's file limit, which encodes its plan again. The plan of a backward token is already reversed, and the
  reader reversed it a second time. A changed fixed page size encodes the plan in the same way.
- **Fix:** `EncodePlan` writes the plan in the user's order. It has no cost.
- **Test:** `TestPreviousTokenKeepsItsRowsWhenItsPlanIsEncodedAgain`.
