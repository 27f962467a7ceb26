# A `citext` id outside `search_path` lost and repeated rows

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** Of 600 rows, 270 were missing and 103 came twice, with no sign.
- **Cause:** `ORDER BY` takes the default operator class of the type, while `>` was looked up in `search_path` and compared the ids as text.
- **Fix:** The cursor names the operators of that class. A user who may not use their schema compares arrays of one element, which no index serves. Adding the schema to `search_path` would also
  have changed which table and which functions a name means. For ids whose order only the server knows, each row now says how it compares with the previous one by the cursor's operator, and
  `keyset.Page` refuses a disagreement. That sees only the rows of a reply, so it makes a loss unlikely to pass and does not rule it out.
- **Cost:** Ids that are equal in their collation now refuse the source. Before, one of them was lost at the end of a reply. On loopback, the median of 60 pages
  of a table with text ids went from 3.7 to 4.0 ms for `*`, and stayed at 25 ms for a word.
- **Test:** `TestIDsCompareAsTheySort`.
