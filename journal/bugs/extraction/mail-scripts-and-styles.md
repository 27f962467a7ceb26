# Scripts and style sheets in a mail body were neither searched nor listed

- **Found:** A review of the manual.
- **Cause:** Only the reader of HTML files read them.
- **Fix:** The HTML converter returns their text with the links, for files and mail alike. The fixed comments of Outlook and Word are omitted.
- **Cost:** A comment in the style sheet of a newsletter can match a search.
- **Test:** `TestSearchesExtractedTextDirectlyAndThroughAGateway`, `script.eml` and `style.eml`.
