# A footer after base64 lost words

- **Found by:** an independent test of the fixes of extraction.
- **How it showed:** `ref=panama12` in a footer was neither found nor listed.
- **Cause:** A line of base64 characters was cut to whole groups before it was kept, or was decoded.
- **Fix:** A malformed line is kept whole. After one, each short line that decodes is also kept as text.
- **Cost:** Such a part can end in a line of its own base64.
- **Test:** The sample `base64_footer.eml` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Open:** Without padding, the last one or two bytes are decoded after the footer, which cuts the last word. An independent test of this fix found it. No fix was tried. Sample: `unpadded_before_footer.eml` in `TestIrregularTextIsFoundOrListed`.
