# A styled span beside a superscript hid a word in HTML

- **Found:** An independent test of the changes to text extraction. With a style sheet, `<span>wi</span>re transfer<sup>1</sup>` did not match `"wire transfer"`. Release 311a144 answers rightly.
- **Cause:** Styled elements became possible word boundaries, and a line was read with all of its boundaries or with none.
- **Fix:** There are two kinds of boundary. A passage that has both is also read with each kind alone.
- **Cost:** Two more readings of such a passage.
- **Test:** `TestSearchesExtractedTextDirectlyAndThroughAGateway`, the HTML samples.
