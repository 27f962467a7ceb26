# References in an XML column hid words

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `Zürich` missed `Z&#252;rich` in a PostgreSQL `xml` column, with no sign.
- **Cause:** The column is searched as its markup.
- **Fix:** A value with `&` is listed in `unsearchable_parts`. It is not decoded: a row shows the value that is compared, and that would no longer be the stored XML.
- **Cost:** The word is found only through a view.
- **Test:** `TestXMLWithReferencesIsListedAsUnsearchable`.
