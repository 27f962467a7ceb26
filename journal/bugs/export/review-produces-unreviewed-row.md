# `--review` produced rows that nobody had reviewed

Found by independent tests of exports, of the guide for a matter and of the web page. After a folder was rebuilt or restored, the production held the mail that had got
the tagged UID, and was complete. Rows that had been edited since their review, or that two reviewers had tagged differently, were produced without a word.

Cause: a review named a row by its id. A line that was made from an export has its UIDVALIDITY among the fields, where the command did not look.

Fix: the command compares the row with the `fields` of its line, or with the `field_hashes` that the web page now stores with a tag. A row that differs is a missing row.
Only what no query changes is compared: the Message-ID of a mail, the size and upload time of a file, and the values that both versions of another row have. A row in conflict is refused.

Cost: about 25 bytes for each field of a tagged row. Any change of a ticket, also of its status, needs a new review. An earlier review file of the web page has no hashes, and is trusted.

Tests: `TestReviewExportsOnlyTheRowThatWasReviewed`, `TestRowThatIsStillInConflictIsNotExported`, `TestFieldHashesEqualThoseOfTheWebPage`.
