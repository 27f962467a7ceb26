# Files that were neither searched nor listed

## The problem
Each reader had a list of what to search, and silently dropped the rest: JSON escapes, base64 in XML, drop-down
choices, pivot caches, a scan with a footer, a font that yields `!"#$%&`. One more rule for each would leave the next kind silent.

## The decision
The default is reversed wherever it can be.

| before | now |
| --- | --- |
| Office: listed elements are text | All character data is text, except a list of settings. A gap in that list adds a word; it hides none. |
| Office: listed parts are read | Any other part is an embedded file, and so is searched or listed. |
| PDF: three walks, for annotations, fields and files | One walk over all dictionaries below the catalog. |
| Mail: the declared type picks the reader of a text part | Every attachment goes to the extractor, which goes by content. Preambles, epilogues and stray header lines of a stored message are text. |
| An encoding is decoded only by its format's reader | Base64 and escapes are looked for in any text. The decoded form is added, and replaces nothing. |
| An undeclared charset and a font's encoding are trusted | Their output is checked for plausibility. |

Attributes of Office XML stay on a list of names, since most hold the names of fonts and styles.

## The corpus
7,958 files, none of them in the repository, were read before and after, and their words and listed parts compared.

| files | count | listed before | listed after |
| --- | --- | --- | --- |
| Go modules and npm packages that handle documents (pdfcpu, go-pdfium, excelize, enmime, mimetype, mammoth and others), LibreOffice templates, and our test data | 1,624 | 263 | 315 |
| LaTeX manuals, and the workbooks of openxlsx and readxl | 288 | 23 | 23 |
| SpamAssassin public corpus | 6,046 | 30 | 60 |

40 of the newly listed files have a large image, and 30 of those are one pdfcpu sample in 30 languages. 28 of the 30 newly listed
messages have a doubtful charset; in a sample of the listed ones, most were Turkish, Chinese, Japanese or Thai. The thresholds were
set on this corpus, so it is not a held-out test.

## Wrong guesses
- **A font is illegible if over 55% of its character pairs are odd.** Three real broken fonts had 48, 54 and 90%, while TeX fonts that draw
  only a few symbols had 100%. With at least eight distinct characters, the highest legible font had 30%. The threshold is 40%.
- **List every metafile.** That listed 14 LibreOffice templates for their clip art. Only EMF, the format of a pasted table, is listed.
- **Any small shift of the baseline starts a word.** It changed the letter spacing estimate of glyph charts, and joined their cells. It
  now counts only between glyphs that touch.
- **Bytes that are valid UTF-8 are UTF-8.** `Fuß“` in Windows-1252 ends in a valid sequence.
- **Search whole header lines.** Nearly every message then matched `path` and `return`. Only values are searched.
- **A regular expression for quoted-printable properties.** 15 MiB of them took 7 s. A loop over lines replaced it, and each value counts as work.

The PKCS #7 library recursed without a bound: a message of 16 MiB ended the process with a stack overflow. A loop that walks to the
signed content replaced it.

## A second set of samples
49 small files were written from the kinds of the first faults. 29 were neither found nor listed: escapes
in SQL, YAML and URLs, terminal colors, HTML inside JSON, a file in hexadecimal, Outlook's conditional comments, two concatenated ZIP files and others.
27 are now found or listed. The two that remain are an mbox file whose lines end in a bare CR, and base64 that is folded after 8 characters.

Every picture in a document is now listed, since no size separates a logo from a pasted line of text. On the SpamAssassin corpus, 369 messages
gained a word, the same 60 are listed, and the text grew by 3%.

## Memory
A file that needed more than one request can get was refused with 503 on every retry. Its bound now follows from `memory_limit`,
never from free memory, so the file is listed in the same way under any load. Without peers the bound is 40%, below the limiter's
55%. With peers it is 17%, below an owner's 20%. One bound of 17% for both would have listed files that a single node can read.

One node process and MinIO, three searches in a row, peak RSS:

| case | 4153d1c | text in chunks, matched in windows, with the bound | and a collection before large allocations |
| --- | --- | --- | --- |
| 128 MiB node, text of 15 MiB | 503 three times | found, 114 MiB | found, 117 MiB |
| 128 MiB node, ZIP of five CSVs of 30 MiB | 503 three times | listed, **133 MiB** | listed, 114 to 116 MiB in three runs |
| 256 MiB node, five such ZIPs with different text | 236 to 255 MiB | 225 to 241 MiB | 225 to 236 MiB |

A peak of 330 MiB had been reported for the last case. None of six kinds of CSV reproduced it. The runtime collects only after an
allocation, which is why one array of 30 MiB could pass the limit although little was live.
