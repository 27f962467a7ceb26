# Converted HTML and stored markup were outside the account

- **Found by:** [a probe of hostile texts](../../decisions/uncertain-text.md).
- **How it showed:** The readings of a REST source's HTML fields had no charge, and a reply with much HTML or markup was converted to its end after a cancellation.
- **Cause:** Neither conversion had the request's account or context.
- **Fix:** A REST reply charges its converted fields and checks the context after every 256 KiB. Stored markup above 4 KiB is rendered in a slot for long matches, and a cancellation ends the reply after that row.
  That markup still has no charge, and neither have a mail's header of 1 MiB and a part of the peak of an HTML body.
  In a file, every charge counts toward the bound that tokens have pinned, so a higher one would make files unsearchable in stored searches.
- **Test:** `TestReadingsOfAnHTMLFieldAreReserved`, `TestRenderingOfLongMarkupChecksItsContext`. `TestLongHeaderIsChargedToItsRequest` and `TestRenderingOfLongMarkupIsChargedToItsRequest` are expected to fail.
