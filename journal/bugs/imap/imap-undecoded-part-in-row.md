# A row showed a part undecoded

- **Found:** While fixing the search of large messages. For a query without a term on the body, a part with the encoding `base64;` showed as base64.
- **Cause:** Such a query follows BODYSTRUCTURE, which reports `7bit` for a malformed encoding.
- **Fix:** If such a part looks like base64 or quoted-printable, its own header is fetched and decides. Any escape counts, as does base64 that is short or has a footer.
- **Cost:** One more round trip for a page or bookmark with such a part, or with a `7bit` part that only looks like one, as with `?id=12` in a URL.
- **Test:** `TestRowOfHeaderQueryShowsMalformedPart`, `TestRowOfHeaderQueryShowsShortMalformedPart`.
- **Same cause:** Under 8 characters of base64 without padding look like a word. The header is also fetched if they decode to plausible text in the part's charset.
  Test: `TestRowOfHeaderQueryShowsShortMalformedLatin1Part`.
