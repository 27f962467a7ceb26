# One large JSON value refused every sorted search

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** With a value of 5 MB, the first page failed with error 1038.
- **Cause:** MySQL copies each JSON column that a statement names into its sort buffer.
- **Fix:** After that error, the page is read again with a statement that sorts only the keys and then joins the rows.
- **Cost:** Such a page takes a new connection and reads all remaining matches, which is why it is not the usual statement.
- **Test:** `TestMariaDB/LargeJSON`, which fails without the fix on MySQL 9.
