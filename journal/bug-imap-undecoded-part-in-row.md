# A row showed a part undecoded

- **Found:** While fixing the search of large messages. For a query without a term on the body, a part with the encoding `base64;` showed as base64.
- **Cause:** Such a query follows BODYSTRUCTURE, which reports `7bit` for a malformed encoding.
- **Fix:** If such a part looks like base64 or quoted-printable, its own header is fetched and decides. Other escapes of ASCII than `=3D` alone do not count, since URLs have them.
- **Cost:** One more round trip for a page or bookmark with such a part.
- **Test:** `TestRowOfHeaderQueryShowsMalformedPart`.
