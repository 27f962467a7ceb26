# Text of files

## The problem
No connector could read a file, so no search of mail or documents could be called complete. The engine keeps nothing, so every
search extracts every file again, inside a request with a timeout of 5 s, on a node of 512 MiB. The binary may not use cgo.

All times below are from a 32-core AMD EPYC at a load average of 20 to 45, so they are upper bounds.

## The PDF reader
The corpus was 77 files (14.5 MB): 40 manuals from TeX Live, 4 each from LibreOffice 7.4, Chromium, groff and Ghostscript, 3 from
ReportLab, 12 samples from Word, Acrobat, Quartz and TCPDF, and 6 that were encrypted, linearized or damaged afterwards. Recall
is the share of the distinct words of `pdftotext` in each file that a reader also gives.

| reader | recall | all 77 | first use | peak RSS | binary |
| --- | --- | --- | --- | --- | --- |
| dslipak/pdf | 21.0% | 54 s: five files were abandoned after 10 s | none | 27 MiB | +0.8 MB |
| ledongthuc/pdf | 52.2% | 4.2 s | none | 13 MiB | +0.8 MB |
| go-pdfium 1.21 on wazero, interruptible | 99.68% | 15.3 s | 4.6 s | 309 MiB | +12.7 MB |
| the same, not interruptible | not measured | 6.1 s | 6.0 s | 309 MiB | |
| the same with 4 compile workers | | | 2.2 s | 460 MiB | |
| go-pdfium on wazero's interpreter | not measured | did not finish in 100 s | 0.5 s | 200 MiB | |
| go-pdfium on wazy | 99.68% | 2.7 s | 5.9 s | 368 MiB | +14.6 MB |
| pdfcpu alone, which has no text extraction | | 0.5 s | none | 18 MiB | +7.1 MB |
| **pdfcpu, and our own text interpreter** | **99.83%** | **0.95 to 1.02 s** | none | 24 MiB | +2.6 MB in the stripped product |

The other sizes are of an unstripped test program. go-pdfium's third runtime, wago, could not be installed.

PDFium was the expected choice. But compiling it keeps 300 MiB live even with `GOGC=10`, and takes as long as the default timeout,
so the first PDF on each node would fail a page and shed others. Its work cannot be counted either, so only a clock could stop a
hostile file. pdfcpu does the parts that need a long history of odd files: parsing, repair, filters and decryption. What remains is
fonts, operators and spacing.

The interpreter was written against the 77 files, so 282 others, mostly from TeX, were held out: 99.58%. Most of the rest is where
`pdftotext` is wrong or arbitrary (`identi cation`, `ctan1`). One file was silently wrong: a compact font's own encoding put `fi`
where the standard one has `fl`. Such codes now count as unmapped. 29 of the 282 are listed as having unmapped glyphs. The rest of
their text is still searched.

| rule | why |
| --- | --- |
| Drawing order, not position | Sorting would mix columns and overflowing cells. |
| A space that word spacing cancels is no space | Ghostscript writes kerning so. PDFium has 96.3% on its files, and this reader 100%. |
| Reverse right-to-left runs; join TeX's accents | PDFium returned Chromium's Arabic reversed, and `Sch¨opf`. |
| A word split at a hyphen is written in both forms | Neither may be missed. The cost: a fragment such as `ment` also matches. |
| Join capitals too (`AD-VISED`) | 99.81% became 99.83%. |

A node that meets no PDF still runs pdfcpu's initializers: 0.4 MB of heap and about 3 MB of RSS. Their time is lost in the noise
(12 to 14 ms for all initializers, with and without). The glyph list is parsed at first use.

## Office formats
They are ZIP files of XML, and the text is in a few element names, so one table for each family replaces a library. Every part is read,
not only those that the main part refers to. For 37 MB of worksheet, `encoding/xml` took 1.15 to 1.40 s and the HTML tokenizer 0.69 to 0.78 s.

| file | size | time | charged | live heap |
| --- | --- | --- | --- | --- |
| PDF, DOCX or XLSX of 10 lines | | 0.13 to 0.15 ms | | |
| DOCX with 2 MB of text | 0.9 MB | 0.2 s | 8 MiB | 5 MiB |
| PDF with 2 MB of text | 2.3 MB | 0.8 s | 7 MiB | 10 MiB |
| XLSX of 100,000 rows | 5.3 MB | 1.3 to 2.0 s | 22 MiB | 20 MiB |
| LaTeX's `source3.pdf`, 3.7 MB of text | 7.1 MB | 2.5 s | 133 MiB | 138 MiB |
| DOCX of 60 million empty tags, refused | 0.2 MB | 2.6 s | 4 MiB | 1 MiB |

Wrong guesses:
- Counting bytes alone. The empty tags took 4.8 s, so a token now counts 4 bytes more.
- Counting a parsed PDF object's memory as work. Two real manuals were cut at the limit after 1.2 s.
- A header of five million fields was taken for mail: 179 MiB, and no text. A header must now end within 256 KiB.

## A faster extraction with the same text
The aim was three times the speed, and no format reached it. `-bench 'ReadFile/./lines=100000' -cpu 1` reads 3.4 MB of text. Unlike
the other times here, these are medians of three runs on an idle machine.

| format | before, ms | after, ms | gain |
| --- | --- | --- | --- |
| DOCX | 131 | 53 | 2.5 |
| XLSX | 202 | 74 | 2.7 |
| PPTX | 137 | 57 | 2.4 |
| ODT | 84 | 42 | 2.0 |
| PDF | 605 | 328 | 1.8 |
| ZIP, which holds that PDF | 657 | 337 | 2.0 |

- **XML.** A scanner reads plain tags without copying them. At the first irregular one, the HTML tokenizer takes over the rest of the
  part, so damaged files read as before. A differential test and `FuzzPlainScanner` compare the two.
- **PDF.** Glyphs are passed by pointer, and ASCII skips the tests for other scripts.
- **Both** reuse their inflaters and buffers. The changes were not timed separately.

The old and the new code gave the same results for 2,576 files: public samples, and 1,500 random PDFs. Real PDFs gain less than
the benchmark, because pdfcpu's parser takes 20 to 40% of their time and the rest of the profile is flat.

### The second pass
The profiles were flat, so this pass gave the usual case a short path. A glyph that follows another of its font on a horizontal line skips the general placement, a line without column gaps skips the passes
that need one, and a run of text is appended to an open chunk without a copy. These are the three alternating runs of d9fd47e2 and `e63a7e23`, in ms, on a host that was slower than the one above.

| format | d9fd47e2 | now | gain of the medians |
| --- | --- | --- | --- |
| DOCX | 171, 202, 182 | 39, 46, 42 | 4.3 |
| XLSX | 255, 274, 277 | 74, 81, 66 | 3.7 |
| PPTX | 169, 180, 208 | 46, 46, 48 | 3.9 |
| ODT | 88, 111, 126 | 34, 38, 36 | 3.1 |
| PDF | 1,083, 1,034, 1,127 | 302, 295, 261 | 3.7 |
| ZIP | 954, 1,125, 1,126 | 293, 306, 320 | 3.7 |

The results were the same as before this pass for 6,000 random PDFs and about 50 sample files. A real manual from TeX gained nothing measurable from it: a quarter of its time goes to the joins between pages, and more to
allocation, fonts and inflation. A scan of mail also matched each attachment, for `matched_attachments`, before the screen rejected the message. That took a sixth of the time of short files, and now follows the screen.

## Each connector, end to end
`-bench SearchWords`: one node with default settings, a round trip of 100 ms, a word that 1 record in 10 has, three runs. A file is a
PDF or DOCX of 3,000 words.

| source | records | count, s | first page, s | with a file each: count, s | first page, s |
| --- | --- | --- | --- | --- | --- |
| Dovecot | 20 | 0.21 | 0.21 | 0.23 to 0.24 | 0.24 to 0.25 |
| | 2,000 | 2.4 | 0.64 to 0.68 | 3.1 to 3.2 | 0.80 to 0.88 |
| MinIO | 20 | 0.21 to 0.22 | 0.21 to 0.42 | 0.22 | 0.22 to 0.43 |
| | 2,000 | 4.3 to 4.4 | 1.1 to 1.6 | 5.0 to 5.6 | 1.3 to 1.6 |
| Redmine | 20 | 0.30 to 0.34 | 0.31 to 0.49 | 1.4 to 1.6 | 1.5 to 1.8 |
| | 300 | 2.1 to 2.2 | 1.8 to 2.2 | 29 to 62 | 29 to 47 |
| PostgreSQL | 20 | 0.10 | 0.10 | | |
| | 100,000 | 2.3 to 2.4 | 0.11 to 0.12 | | |
| OpenSearch | 20 | 0.12 | 0.12 | | |
| | 100,000 | 2.1 to 2.5 | 0.13 to 0.51 | | |

Redmine with files is bound by its one Ruby process, which used 4 s of CPU in 5 s.

## Under memory pressure
One search over a bucket of 281 PDF files found the same 45 that `pdftotext` and `grep` do. With 16 such searches at once, without the two largest files, on one node of
512 MiB, 8 or 9 finished and the others got `overloaded`. Peak RSS was 478 and 485 MiB.

Two attempts to finish more did not. Ending a reply early when memory is refused gave 9, and stays because one file's worth of memory is
then enough to advance. Keeping at most 2 MiB of downloads open also gave 9, peaked at 579 MiB in its one run, and was dropped. The
constant 9 suggests that admission decides, not extraction; that was not isolated, and neither was the peak.
