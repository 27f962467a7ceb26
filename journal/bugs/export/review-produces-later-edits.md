# A tagged export held values that nobody had reviewed

Found by an independent test of the operator's tools. In three cases, the export was complete although a row had changed since its review:

- a value had been set to null or to an empty text;
- a ticket was edited between its lookup and the download of its original, as during an interruption, so that its native and text had the later version;
- a row above `max_row_bytes` had been rewritten as a shorter one.

Causes: only the values of the present row were compared, and only at its lookup. No long value was compared if either version was cut.

Fix: a declared field without a value is compared too, unless it is withheld. The record is compared again after its original or its attachments are read, and a change leaves those out with an exception.
If only one version is cut and its query has read no attachment, the row has changed.

Cost: one more request for each tagged original of a row that can be edited. A row that has become whole because `max_row_bytes` was raised must be tagged again.

Open: if both versions are cut, their hashes differ with the query, so values above 256 bytes are not compared. That needs a hash of the whole value in each cut row (`TestReviewWithholdsACutRowWhoseTextWasRewritten`).

Tests: `TestReviewWithholdsARowWhoseValueWasErased`, `TestResumedProductionHoldsNothingThatWasWrittenAfterTheReview`, `TestReviewExportsOnlyTheRowThatWasReviewed`.
