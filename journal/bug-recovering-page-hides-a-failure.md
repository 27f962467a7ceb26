# A complete `recovering` page depends on a failed source

- **Found by:** an independent test of the core.
- **How it shows:** When it is reopened, the page has another next token, or rows.
- **Cause:** Such a page also advances the searches of sources whose rows it does not need yet, and `continueSearch` leaves their failures to a later page.
  The next token holds the progress of each search, and that progress also decides whether the token fits.
- **Why it stays open:** Only designs were compared. A refusal lets a failed source block pages that do not need it. To store only the search that
  the page waits for makes the replays of 60 expired cursors sequential, which `TestExpiredCursorIsRecovered` forbids.
- **Test:** `TestRecoveringPageDoesNotDependOnAFailedSource` is expected to fail.
