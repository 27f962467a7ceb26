# Escapes were decoded only beside another trigger

- **Found by:** an independent test of connectors.
- **Symptom:** `O&#39;Brien` and a phrase across `<div>` were missed in JSON. One stray `%` left a link undecoded.
- **Cause:** Only references to letters and a few tags started the decoding, and a link was decoded whole or not at all.
- **Fix:** Any reference and more tags start it. Each valid percent escape is decoded.
- **Cost:** More lines have a second reading.
- **Test:** `TestDecodesHTMLInsideOtherText`, `TestDecodesALinkWithAStrayPercentSign`.
