# A footer after base64 lost words

- **Found by:** an independent test of the fixes of extraction.
- **How it showed:** `ref=panama12` in a footer was neither found nor listed.
- **Cause:** A line of base64 characters was cut to whole groups before it was kept, or was decoded.
- **Fix:** A malformed line is kept whole. After one, each short line that decodes is also kept as text.
- **Cost:** Such a part can end in a line of its own base64.
- **Test:** The sample `base64_footer.eml` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Same cause:** Without padding, the last one or two bytes were decoded after the footer, which cut the last word. An independent test of this fix found it.
  They are decoded where `findBase64Footer` says that the footer starts. Samples: `unpadded_before_*.eml` in `TestIrregularTextIsFoundOrListed`.
