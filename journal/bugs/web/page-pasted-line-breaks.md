# Pasted line breaks changed the meaning of a query

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** `owner:"Dana Weiss"`, pasted with a line break for its space, gave "No rows match", while its export had the row. The export
  of a bookmark lost a tab within quotes. Two spreadsheet cells that were pasted one after the other became one address.
- **Cause:** The box inserted a tab within the quotes, and showed and exported a space. An input removes the line break at the end of a
  paste.
- **Fix:** A tab within quotes in the box is submitted as a space, and the quoted text of a bookmark is exported unchanged. The line break
  at the end of a paste is inserted if another paste follows it.
- **Cost:** A new search on the page cannot match a tab in a keyword. The CLI and the API can.
- **Test:** web/test/browser/consistency.test.js: the tests of pasted text and of the tab in a bookmark.
