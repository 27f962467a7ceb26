# A production lacked the attachments of a source that has no request for one row

Found by an independent test of productions. A tagged ticket whose hit was in an attachment had no such text. If a detail listed the attachments, it had no exception either, and the production was complete.

Cause: a query by id reads no attachments, and the production asked for them only if the row had an original.

Fix: it looks up the other rows with a query by id that reads the attachments. A source that cannot select by id is scanned once for each group of up to 500 ids, until the last of them.
A request for each row would scan it once for each, and stop after 20 replies.

Test: `TestProductionLooksUpTheAttachmentsOfTicketsWithoutOriginals`.
