# A transient failure changed the tokens of a bookmark's page

- **Found by:** a developer who repeated `e2e/promises` on a loaded machine.
- **How it showed:** In 1 of 13 runs, one bookmark gave equal rows with different tokens in one state of the sources. One of the two requests
  began 0.3 s after a gateway of the search had been stopped.
- **Cause:** After a failed read of the row list, the node merged the page, and returned that at once if it had the listed rows. But the tokens of a
  merge also reflect changes beyond the page, while the list holds the original tokens. So the failure decided between two responses.
- **Fix:** The merged page is returned at once only if its `page_token` equals the bookmark. Otherwise the list is read a second time, as it
  already was for other rows. If that fails too, a merged page with the listed rows is still returned.
- **Cost:** One more read of the list, only after a failed read and a change of a source.
- **Test:** `TestTransientFailureDoesNotChangeTheTokensOfABookmark`.
