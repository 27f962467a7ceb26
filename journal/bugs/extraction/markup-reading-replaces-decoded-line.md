# The HTML reading of a line replaced its decoded text

- **Found:** An independent test of the changes to text extraction. `a<b,Z&uuml;rich,<p>x</p>` in a CSV file did not match `zürich`. Release 311a144 has the fault for fewer tags.
- **Cause:** A line with a tag was decoded only as HTML, which drops attributes and all that follows `<b`.
- **Fix:** Such a line is decoded as plain text too.
- **Cost:** One more reading of a line that has both tags and escapes.
- **Test:** `TestSearchesExtractedTextDirectlyAndThroughAGateway`, the text samples.
