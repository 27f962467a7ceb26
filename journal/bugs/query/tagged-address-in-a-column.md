# A tagged address in a column was neither found nor listed

- **Found by:** an independent test of matching.
- **How it showed:** `to:dana@north.example` missed `dana+legal@north.example` in PostgreSQL, MySQL, OpenSearch and a native source, although it found it in mail.
- **Cause:** Only the connectors of mail, files and REST added the address without its tag as a reading.
- **Fix:** In a new search, the matcher tests a lenient keyword again without its tags, as a possible match. The stores also return each value with the local part and a plus sign.
  PostgreSQL finds those by a range of the existing index.
- **Cost:** In one run on 300,000 rows, PostgreSQL took 21 ms instead of 17 for one address, and 374 instead of 343 for 501.
- **Test:** `TestTaggedAddressInAColumnIsAPossibleMatch`, `TestNameInAKeywordIsPushed`, `TestIndexFindsATaggedAddressOfALongList`

## Still open
A local part outside ASCII, a text column, a rewritten address, and a field that a native source filters on lack this reading. So does a word behind an escape such as `%62`: no filter of a store is
a superset of that, short of reading every row or a new index. `TestEscapeInAColumnIsAPossibleMatch` is expected to fail.
