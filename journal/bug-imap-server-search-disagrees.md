# The server's SEARCH excluded messages that match

Independent tests found that a search by person lost mail with the default `server_search: headers`. Cyrus searches only the addresses that
it can parse, so it missed a header that is encoded as a whole, a comment, and an unbalanced quote. Dovecot does not fold the case of a word in
a charset that iconv lacks, and drops the last letter in Windows-1258. The project's own notes had a third case: Dovecot stores a Date in
32 bits, so a range of dates missed the years after 2105.

Only Dovecot excludes by a header, and only by addresses and message ids. Its key also accepts the fields that it failed to decode, and the
dates without a usual year. For names, subjects and all other servers, the source downloads the header fields that the query reads. That costs a
round trip and those fields of every message in the searched range, and the quick estimate of such a count is the size of the folder.

Tests: `IrregularHeaders` and `DistantYears` of `TestDovecot`, `TestDovecotWithIndex` and `TestCyrus`.
