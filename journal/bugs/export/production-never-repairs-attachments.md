# One failed request left a production without a ticket's attachments for good

Found by `TestOutputHasEachItemOrSaysThatItLacksIt`. No rerun and no catch-up requested the attachments again. A refused partition or a withheld row also stayed in `unread_attachments_row_count` after
a catch-up had replaced it. By reading, a source that was retired during the export had no attachments at all, with no exception.

Cause: the production only added to a count, and took a source that the node no longer lists for one without attachments.

Fix: the manifest lists the control numbers, and a rerun appends a replacement for each row whose attachments it can read. A withheld row counts only as withheld. The production remembers which sources had attachments.

Cost: the manifest has the members `unread_attachments` and `attachment_sources`.

Open: the attachments have no natives, since the API has no request for one attachment. That needs a new parameter in the API, the peers' and the gateways' protocols and the REST connector (`TestProductionHasTheNativesOfTheAttachmentsOfATicket`).

Tests: `TestProductionIsIncompleteIfTheAttachmentsOfATicketAreUnknown`, `TestProductionSaysThatItLacksTheAttachmentsOfASourceThatWasRetiredMeanwhile`.
