# Korean words with Latin letters or digits were missed in PDFs

Found by an independent test of the fixes to mail, files and REST, which compared PDFs from LibreOffice with their source text.

`Acme에서` and `500만원을` were neither found nor listed. LibreOffice widens the gap between the scripts, and the reader took it for a space.
Such a gap without a space character gets both readings. The cost is more text.

Test: the sample `mixed_scripts.pdf`, written by LibreOffice 7.4, in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
