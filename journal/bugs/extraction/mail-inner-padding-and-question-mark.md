# Two malformed encodings of mail stayed encoded

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** Base64 with padding inside a line, and an encoded word with a raw `?`, were neither found nor listed.
- **Cause:** Both decoders kept input that they rejected as text.
- **Fix:** Each padded segment is decoded, and an encoded word without spaces ends at its first `?=`.
- **Cost:** None.
- **Test:** The samples `padding.eml` and `question_mark.eml` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Regression:** An independent test of this fix found that a truncated word consumed the word directly after it. A payload ends before `=?`. Sample: `after_cut_word.eml`.
