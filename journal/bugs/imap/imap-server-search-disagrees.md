# The server's SEARCH excluded messages that match

Independent tests found that a search by person lost mail with the default `server_search: headers`. Cyrus searches only the addresses that
it can parse, so it missed a header that is encoded as a whole, a comment, and an unbalanced quote. Dovecot does not fold the case of a word in
a charset that iconv lacks, and drops the last letter in Windows-1258. The project's own notes had a third case: Dovecot stores a Date in
32 bits, so a range of dates missed the years after 2105.

Only Dovecot excludes by a header, and only by addresses and message ids. Its key also accepts the fields that it failed to decode, and the
dates without a usual year. For names, subjects and all other servers, the source downloads the header fields that the query reads. That costs a
round trip and those fields of every message in the searched range, and the quick estimate of such a count is the size of the folder.

Tests: `IrregularHeaders` and `DistantYears` of `TestDovecot`, `TestDovecotWithIndex` and `TestCyrus`.

## The cases that this fix left

An independent test of the fix found the first two, and the manual named the others.

| Loss | Fix | Test |
| --- | --- | --- |
| Dovecot drops the last letter of each encoded word in Windows-1258, so a split address can lose any letter. | The source filters addresses itself on Dovecot too. A wider key was tried: `TO "MISSING_"` and `TO "SYNTAX_ERROR"` reveal only 6 of 12 forms of such a field. | `TestAddressSplitAcrossEncodedWordsIsFound` |
| Cyrus omits `From :` from HEADER.FIELDS. | HEADER.FIELDS.NOT is fetched too, from servers other than Dovecot. | `TestFieldWithASpaceBeforeItsColonIsFound` |
| `server_search: text` missed words that markup or an encoding hides. | The server is not asked for words. A key that loses nothing must accept every message, since any subject can have an encoded word as above. | `TestServerSearchOfTextLosesNoMatch` |
| `trust_server_dates` missed dates that the server cannot read. | The key asks for the month and the year as text, or for the arrival. | `TestTrustedServerDatesLoseNoMatch` |

A search by address takes one more round trip on Dovecot. With 48,000 messages 100 ms away, single runs on a loaded machine gave 253 ms before and 385 ms after for a page
of `from:`, and 0.5 s before and 1.6 to 2.1 s after for a whole search without a match. `text` saves no download of a body. Estimates of counts still use the server's search,
and so does an interleave of token format 1, whose row order depends on it.
