# The server's text of a value hid matches

- **Found by:** a test with inputs from public bug reports.
- **How it showed:** `amount:10000.25` found nothing in a `FLOAT`, `flag:true` nothing in a `BOOLEAN`, and `Müller` nothing where a `latin1` column held UTF-8.
- **Cause:** The connector searched the text that the server writes: 6 digits, a number, and one character for each byte.
- **Fix:** A `FLOAT` is also read as a `DOUBLE`. The other two keep their value and gain a second reading, because `flag:1` must still match and `NESTLÉ’S` is valid UTF-8 too.
  Stored walks keep the old text, since their turns count rows. A PostgreSQL database in `LATIN1` or `WIN1252` had the same fault, and shares the code.
- **Cost:** A search for a word also transfers the rows that look encoded twice.
- **Test:** `TestMariaDB/Floats`, `Booleans` and `DoubleEncoding`, also on MySQL 9, and `TestUTF8InASingleByteDatabaseIsFound`.
