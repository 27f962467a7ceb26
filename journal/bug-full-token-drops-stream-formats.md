# A token at its size bound drops its stream formats (open)

- **Found by:** a reading of the token format.
- **Symptom:** Such a token does not notice another id type on a server, or, without a cursor, other settings at a gateway. Shown only on generated states.
- **Cause:** The size bound of the first page does not count the stream formats.
- **Fix:** Not attempted. Counting 22 bits for each source would refuse searches that fit today, and failing a deep page would block its walk.
- **Test:** `TestWorstStateKeepsItsStreamFormats`, expected to fail.
