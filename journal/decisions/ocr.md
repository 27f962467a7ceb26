# OCR at a gateway

## The problem
A scan or a fax was listed as unsearchable, and someone had to read it. The binary may not use cgo, no content may reach a file, and
a page must give the same rows on every replica.

## The decision
A gateway runs the installed Tesseract, and `pdftoppm` for the pages of a PDF, as child processes on pipes. No other recognizer was tried.

| rule | why |
| --- | --- |
| The programs run with a file size limit of 0 and without core dumps. | The operating system then enforces that no content is written. |
| Their bounds are on address space and CPU time. | A timeout would make the rows depend on the load. |
| Only an input with the header of a known image format is passed on. | Tesseract takes any other input for a list of paths and URLs. |
| A crash that the input causes lists the file. A failure to start fails the page. | The first repeats on every run. The second says nothing about the file. |
| A recognized file stays listed. | A mean confidence of 60% used to end the listing, but [it says nothing about an omitted line](../bugs/extraction/ocr-omits-a-line.md). |
| The versions of the programs and the digests of the models are part of the setting hash of the text fields. | A search that reads text is pinned by the existing mechanism, and one by path or date survives an upgrade. |

The cost of the last rule is that turning OCR on refuses the open text searches of that gateway with `source_reconfigured`.
