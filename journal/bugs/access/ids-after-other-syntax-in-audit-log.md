# Some ids of a query still reached the audit log

- **Found by:** an independent test of the hashing of audited ids.
- **How it showed:** The log held the last id of `id:(a OR regex("x") OR b)`, `name:a,id:b` and `id:report(1).txt`. It recorded `id:(a -b)` without the negation, and with the hash of `-b`.
- **Cause:** The replacement stopped at a parenthesis after a word, took a minus sign for part of a value, and saw no term after a list separator.
- **Fix:** It passes over these three as the parser does.
- **Test:** `TestReplaceIDValues`. `FuzzReplaceIDValuesReplacesEveryID` compares the replacement with the parser.
