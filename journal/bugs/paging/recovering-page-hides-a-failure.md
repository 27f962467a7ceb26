# A complete `recovering` page depended on a failed source

- **Found by:** an independent test of the core.
- **How it showed:** When it was reopened, the page had another next token, or rows.
- **Cause:** Such a page also advances the searches of sources whose rows it does not need yet, and `continueSearch` left their failures to a later page.
  The next token holds the progress of each search. With `allow_incomplete`, the page also omitted the sources that its merge had passed over.
- **Fix:** A failed search refuses the page by name. With `allow_incomplete`, the page is incomplete and lists the source. It has no rows, so the walk keeps its order and its previous pages.
- **Cost:** While one source recovers, the failure of another one with an opaque cursor refuses a page that does not need its rows yet. That cannot be avoided: only
  that source can issue the cursor that the healthy page stores, and to store none would make the replays of 60 expired cursors sequential.
- **Test:** `TestRecoveringPageDoesNotDependOnAFailedSource`, `TestIncompleteRecoveringPageNamesItsFailedSource`
