# Words with some drop caps were missed in PDFs

Found by an independent test of the fixes to mail, files and REST, which compared PDFs from Chromium with their source text.

The first word of a paragraph was neither found nor listed if its drop cap followed a quotation mark, was in lower case, or was Hebrew. `writeDropCaps`
accepted only a lone capital to the left of its line. It accepts any lone letter with punctuation, on the side where its script starts. The cost is one
more line of text for each.

Test: the sample `drop_caps.pdf`, written by Chromium, in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
