# A phrase across two lines of HTML inside another text was missed

Found by an independent test of the fixes to mail, files and REST, which compared the text of about 8,400 files with that of 311a144.

`"wire transfer"` neither found nor listed a CSV, YAML, JSON or XML file with `<b>wire</b>` at the end of a line and `<i>transfer</i>` on the next.
Each line was decoded alone. Its links and further readings came between the two, which 311a144 did not do. A line without markup, or a repeated one, was
left out of the decoded text, also in 311a144.

`linePassage` joins the readings of consecutive lines with 64 bytes of the lines around them, and writes links and further readings after that.
Lines that share a tag are decoded together. This costs up to 128 bytes of text for each run of HTML lines, so a large file reaches the text limit sooner.

Tests: the `wrapped_*` samples of `TestSearchesExtractedTextDirectlyAndThroughAGateway`, and `TestJoinsEveryPairOfLinesOfLongEmbeddedHTML`.
