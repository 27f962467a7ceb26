# A production lacked what the search had found

Found by independent tests of exports and of a whole matter. With no exception, a production lacked the attachments of tickets, the text of `.json` files, files that are encoded in a body,
cut comments, withheld columns, parties without an address, and the ids of a sent MSG file. A message without the extension `.eml` was not separated. `FILENAME` was sanitized, and a `®` in a value read as a line break.

Cause: the production had a reader of its own, which chose by the extension, read no file in a body, and took every JSON original for the whole row.

Fix: `extract.ReadDocument` runs the search's extraction, and only sets the attached files apart. A text ends with the words that only another reading or the row has. What a row says that it lacks is an exception.
The record of a ticket is fetched for the text of its attachments. The API serves no native of them, so each is an exception and counts in `missing_attachment_count`.

Cost: one more record request for each produced ticket whose row has no `attachment_text`, and a production of tickets with attachments is incomplete. Documents that were produced earlier stay as they are.

Tests: `TestProductionHasEachWordThatTheSearchReadsInAFile` and the others in production_text_test.go.
