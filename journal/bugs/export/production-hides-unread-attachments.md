# A production was complete because it could not list a ticket's attachments

Found by an independent test of productions. With `--allow-incomplete`, a ticket whose attachments come from a detail made the production incomplete if that request succeeded, and complete if it failed or was refused.

Cause: only the names of the attachments counted as missing, and the failed request gave none.

Fix: the manifest counts such rows in `unread_attachments_row_count`, which makes it incomplete. A rerun [requests them again](production-never-repairs-attachments.md).

Test: `TestProductionIsIncompleteIfTheAttachmentsOfATicketAreUnknown`.
