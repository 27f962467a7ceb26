# A production reported an unchanged pull request as changed

Found by an independent test of exports, on Gitea. A tagged pull request had no native if a review had an attachment and the reviewer's query had read no attachments.

Cause: the comparison after the download used the record, which lists every attachment. The reviewed row had only those that need no request of their own.

Fix: if the attachments differ and the reviewed row has no text of any, the row of a plain query by id decides, as it does at the lookup.

Cost: one more query for each such row.

Tests: `TestProductionComparesAttachmentsAsTheReviewedQueryHasListedThem`, `TestProductionOfUnchangedTaggedRowsHasEveryRowOfTheirSearch`.
