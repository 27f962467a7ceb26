# HTML with revisions exceeded the memory limit

- **Found:** An independent test of the changes to text extraction. Two searches of three files of 14 MB took a node of 256 MiB to 267 MiB.
- **Cause:** Each line with `<del>` or `<ins>` was repeated whole four times, and that memory was not charged.
- **Fix:** Only the passages around changes are repeated, and a file is charged for them.
- **Cost:** A small node lists a large file that is dense with changes as `too large`.
- **Test:** `TestChargesTheReadingsOfHTMLRevisions`.
