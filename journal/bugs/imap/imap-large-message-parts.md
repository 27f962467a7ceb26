# A message over 64 KiB lost its malformed parts

An independent test of mail found that a part with an unquoted file name, `base64;` or no header was searched in a small message, and
neither searched nor listed in a large one. The connector parsed small messages itself, and took the server's BODYSTRUCTURE for large ones.

A query that reads the body downloads all of it, and package `email` finds the parts. A message beyond the size limits is still read by its
structure, and is always listed. The cost is the download of images in a search for a word, of all attachments for `text:`, `links:` and
`attachments:`, and of the whole header. Tests: `IrregularParts` and `RowsDoNotDependOnSize` of `TestDovecot` and `TestCyrus`.
