# A row that was inserted at a turn came on the previous and the next page

- **Found by:** an independent test of recorded histories, in 4 of about 1,000 walks with changes.
- **How it showed:** The row came on a previous page and on the page after it, both times without `may_repeat`.
- **Cause:** Each source resumes a backward walk at its own last row, which can lie after the end of the page. A row that has arrived between the two comes as `late`. It belongs to a following page, which delivers it too.
- **Fix:** A late row of a previous page has `may_repeat`. The following page cannot know of it, so the first copy has the mark.
- **Cost:** None.
- **Test:** `TestRowInsertedAtATurnRepeatsOnlyWithAMark`.

The promise check did not know this mark, and so failed about one run in six of `TestPromisesHoldForAThousandSourcesWhileTheCatalogChanges`. It now requires the mark, and accepts it only where it accepts `late`.
