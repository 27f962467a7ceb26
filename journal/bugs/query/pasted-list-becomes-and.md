# A pasted list of people was joined by AND

- **Found by:** an independent test of queries and connectors. An independent test of the web page found the heading of a column.
- **How it showed:** `Bob Lee; dana@north.example`, and a column under "Email", gave no rows.
- **Cause:** Lists were rewritten only if they had a line break or `<`, and text beside a list was taken for a term.
- **Fix:** More forms are read as lists. Other text that touches a list through a separator is refused with its line.
- **Cost:** A term in the line before or after a column needs `AND`.
- **Test:** `TestPastedPeopleAreAList`, `TestTextBesideAPastedListIsRefused`
