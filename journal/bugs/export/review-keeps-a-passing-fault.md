# A passing fault spoiled a tagged export for good

Found by `TestOutputHasEachItemOrSaysThatItLacksIt`. No rerun repaired these:

- A row whose comments or attachments were withheld kept the export incomplete. A review has no `--catch-up`, which repairs that in a search.
- The rows of a refused REST partition without originals were listed as deleted, since a query by id does not match the row that stands for the partition.
- If the lookup that reads the attachments failed or was withheld, their rows were listed as changed since the review.

Fix: a rerun looks up the withheld rows again, and appends their served versions. A row that was not found is followed by a query for the row of its partition. A failed lookup is the reason
for all of its rows, and a withheld field is not compared.

Cost: one more query for each group of absent rows whose ids have a colon.

Tests: `TestRerunOfAReviewAppendsTheServedVersionOfAWithheldRow`, `TestReviewDoesNotTakeARefusedPartitionForADeletion`, `TestReviewDoesNotTakeUnreadAttachmentsForChangedOnes`.
