# DOC, XLS, PPT, RTF, MSG and TNEF

## Problem

A trial of a whole matter planted a word in 11 formats, and a search found 5. DOC, XLS, PPT, RTF, MSG and `winmail.dat` were only
listed as unsearchable. They are the usual formats of older mail and of file shares.

## Options

| Option | Result |
| --- | --- |
| LibreOffice, catdoc or antiword as a child process | They write to disk, and a node or gateway must keep no row content in a file. LibreOffice serves as the oracle. |
| `richardlehane/mscfb` for the container | Chosen. It opens a file from memory. Its directory is charged through the `io.ReaderAt` that it gets, and a stream is read in pieces of 16 KiB, because one `Read` is quadratic in its sectors. |
| `richardlehane/msoleps` for properties | Not used. It indexes its buffer with offsets from the file, and the same job takes 130 lines with the other parsers' bounded reads. |
| Own parsers for the streams, from Microsoft's open specifications | Chosen. They must count their work and memory against the limits of the extractor, and report tracked changes and superscripts as alternative readings. |

Package `microsoft` writes to a sink, as package `pdf` does. The sink reuses the extractor's code for tracked changes, number formats and
mail, so a cell of XLS reads like one of XLSX, and an MSG file like an `.eml` file.

## Comparison with LibreOffice

The samples are the test files of Apache POI and Apache Tika, which are not in this repository. LibreOffice 7.4 converted each to
OpenDocument or XLSX. The table counts the distinct words of each converted file that no reading of the original has, in the files that
the extractor does not list as damaged, encrypted, unsupported or of an unknown charset. For XLS it covers the strings, comments and shapes.

| Format | Files | Words | Words not found |
| --- | --- | --- | --- |
| DOC | 192 | 29,085 | 52 |
| XLS | 427 | 99,506 | 1 |
| PPT | 137 | 17,780 | 6 |
| RTF | 43 | 1,729 | 5 |

Most of the 64 are not in the files: LibreOffice fills a field with the path of the sample, and the comparison joins adjacent fields. The initials of a comment's
author are not read. LibreOffice does not open MSG or TNEF, so those were only inspected, on the samples of POI, Tika and the program `tnef`.

What the first comparison found:

- Reading a PPT stream from its start called 31 of 147 files damaged, and lost all text of 4. The bytes between the live records are
  arbitrary, so the reader now follows the persist directories of all edits.
- The East Asian edition of Word 95 stores UTF-16, which lost a third of one file's words without a mark.
- An old OpenOffice writes `\*\cs7` inside a group. `\*` now hides a destination only at the start of one.
- Excel encrypts a protected workbook with a fixed, documented password, and opens it without a prompt. The reader does the same.

## Limits

36,040 random mutations of the samples caused no panic. Of 26 constructed files of up to 30 MiB, which repeat the costliest token or record, two
took over 5 s at first: millions of short 8-bit strings, each with a spelling check, and a subject of 10 MiB. Both now count as work.

Not read: Word 2, Excel 4, PowerPoint 95, macros, equations and the charsets of single fonts in Word 95. Each is listed.
