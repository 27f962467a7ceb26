# Ruby, unknown HTML tags and gzip headers hid text

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** A word across `<rt>`, an unescaped `<bob@south.example>`, the target of a VML button and the file name in a gzip header were neither found nor listed.
- **Cause:** An annotation interrupted its word, and the others were not read.
- **Fix:** An annotation is read like an insertion, and the others are added to the links or notes.
- **Cost:** HTML with ruby needs the memory of HTML with revisions.
- **Test:** The samples `ruby.html`, `address.html`, `vml.html` and `named.gz` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Same cause:** An independent test of this fix missed an unescaped `<https://panama.example>`. It is added to the links. Sample: `bracketed_url.html`.
