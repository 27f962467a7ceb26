# A complete `recovering` page depends on a failed source

- **Found by:** an independent test of the core.
- **How it shows:** When it is reopened, the page has another next token, or rows.
- **Cause:** Such a page also advances the searches of sources whose rows it does not need yet, and `continueSearch` leaves their failures to a later page.
  The next token holds the progress of each search, and that progress also decides whether the token fits.
- **Why it stays open:** Only designs were compared. A refusal lets a failed source block pages that do not need it. To store only the search that
  the page waits for makes the replays of 60 expired cursors sequential, which `TestExpiredCursorIsRecovered` forbids.
- **Proof:** Let a page wait for the search of source A, and not need source B. If the next token of a healthy page holds a new cursor of B, a page on which B fails cannot
  produce that token, since only B can issue the cursor. It must then differ or be refused. If it holds none, each recovering page advances one search, and 60 replays run one after another.
  So equal bytes, independence of an unneeded source, and parallel recovery exclude each other. A recovering page has no rows, and either token leads to the same ones.
- **Test:** `TestRecoveringPageDoesNotDependOnAFailedSource` is expected to fail.
