# An export of tagged rows counted no unreadable row, and dated a file by its upload

- **Found by:** an independent test of the guide to a matter.
- **How it showed:** Its manifest had an `unsearchable_row_count` of 0 where that of the same hits had 2. `DATETIME` was the modification time of a file that was a hit by its own date.
- **Cause:** The lookup by id read no content and no date.
- **Fix:** The lookup reads files and attachments. A ticket that they would cut, or that was reviewed without them, is looked up again without them, and then lists no unreadable attachment outside a load file. A production takes the date of the file that has the reviewed hash. JSON Lines and CSV keep the upload time.
- **Cost:** The node downloads the content of each tagged row, and a lookup that leaves rows pending is repeated.
- **Test:** `TestExportOfTaggedFilesAgreesWithTheirHits`
