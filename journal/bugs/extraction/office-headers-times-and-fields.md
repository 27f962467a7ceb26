# Page headers, times and property fields of Office files were missed

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** XLSX lost `M&A` in a page header, the duration `37:30`, a date shown as its month, and the day of an ISO date cell. ODT lost a phrase across a title or custom property field.
- **Cause:** `&&A` was read as a header command, these time formats had no reading, and fields share their element names with metadata.
- **Fix:** Each has its reading, and a field stays in its paragraph.
- **Cost:** One more line of text for each such cell.
- **Test:** The samples `page_header.xlsx`, `duration.xlsx`, `month.xlsx`, `iso_date.xlsx` and `fields.odt` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Same cause:** An independent test of this fix missed a phrase across a field that holds `<text:s/>` or follows an empty shape. A field ends at its own end tag, and a shape's start at any. Sample: `field_spaces.odt`.
