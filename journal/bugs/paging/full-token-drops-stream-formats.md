# A token at its size bound drops its stream formats (open)

- **Found by:** a reading of the token format.
- **Symptom:** Such a token does not notice another id type on a server, or, without a cursor, other settings at a gateway. Shown only on generated states.
- **Cause:** The size bound of the first page does not count the stream formats.
- **Attempt:** Counting 22 bits for each source refuses 60 PostgreSQL or OpenSearch sources with 100 addresses in a time order, which
  `TestSixtySeekableSourcesFitWithAHundredAddresses` promises. It also lowers the limit of 243 gateways to 196. It was discarded.
- **Why no encoding helps:** Those searches are accepted with less than 22 free bits a source in their worst state, and formats are independent hashes of 20 bits. One digest
  of all formats could be checked only by a page that reads every source. The remaining choice is to fail a deep page of a healthy walk.
- **Test:** `TestWorstStateKeepsItsStreamFormats`, expected to fail.
