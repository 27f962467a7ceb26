# A tagged export withheld unchanged rows, and exported a ticket with a new comment

Found by an independent test of the comparison with the reviewed version. These unchanged rows were listed as changed:

- a row with a number such as `12.50` or a 64-bit integer, if the web page wrote the review file;
- a ticket whose attachments come from a detail, in a REST source without `record`;
- a file whose name is not UTF-8, if it was reviewed under a date range.

A ticket that had gained its first comment or attachment since the review was exported.

Causes: the page hashes the literal of a number, and the command hashed its float. A query by id does not request a detail that has only attachments.
Such a file's `key` differs from its id, so it was not compared as a file. A field that the reviewed row lacked was not compared.

Fix: a number matches in either form. A row whose attachments differ is looked up again with a query that reads them. `isObjectKey` accepts an escaped id.
A declared text field that the reviewed row lacked is a change.

Cost: one more lookup for the tickets whose attachments a query by id does not list.

Tests: `TestReviewAcceptsTheNumbersAsThePageHashesThem`, `TestReviewComparesAttachmentsThatAQueryByIDDoesNotList`, `TestReviewComparesAFileWhoseNameIsNotUTF8AsAFile`,
`TestReviewWithholdsARowThatHasGainedAText`.
