# A line that OCR omitted was neither searched nor listed

- **Found by:** a test with inputs from public bug reports.
- **How it showed:** A scan had one line in gray ink. A word of that line matched nothing, and the file was not unread. A misread word had the same effect.
- **Cause:** A mean confidence of 60% ended the listing of a file, and only recognized words have a confidence.
- **Fix:** In a new walk, a recognized file stays listed as `image` or `scanned`, and its text is still searched. The cost is that OCR no longer lowers the number of unread rows, except by its matches. Earlier walks keep the threshold, so that a bookmark of `unsearchable:true` keeps its rows.
- **Rejected:** Another thresholding method does not end the kind. On a rendered page, `thresholding_method=2` of Tesseract 5.3 read a line in 35% black that the default omits, but not one in 20% black. Method 1 read both, but there was no corpus of noisy scans to show what it loses.
- **Test:** `TestLineThatOCROmitsLeavesTheFileUnread`, `TestOCRReadsTheFilesOfADirectory`, `TestOCRReadsAttachments`.
