# An RTF body with a million lines was listed as too large

- **Found by:** an independent test of the fix for [the styles of an RTF body](outlook-reply-address-and-rtf-body.md).
- **How it showed:** An Outlook item with such a body of 6 MB was not searched. Release 0.7.0 read it.
- **Cause:** Each word and each line end was kept as a run, and charged 128 bytes.
- **Fix:** The body is one text, with an offset for each change of style.
- **Test:** `TestSearchesAnRTFBodyWithAMillionLines`
