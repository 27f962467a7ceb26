# A phrase in a centered column of a PDF is missed

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** Two columns are drawn line by line. A phrase across two lines of the centered one is neither found nor listed.
- **Cause:** Only [left-aligned columns](pdf-interrupted-phrases.md) are also read downwards.
- **Fix:** A line also continues a column with the same center or right edge. That adds the text of such columns to the notes.
- **Test:** `TestJoinsACenteredColumnThatIsDrawnLineByLine`
