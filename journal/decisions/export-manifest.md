# Item hashes, originals and the manifest

## Problem

Counsel needs a hash of each item, the originals, and a manifest that says what an export lacks. The manifest said
`complete: true` with 22 sources denied. An export must also survive `kill -9` at any point, and checkpoints of
474762e, which describe only a prefix of the output, must still resume.

## Options

| Option | Result |
| --- | --- |
| Hashes inside the manifest | Not built: a million rows make a JSON document of 160 MB. |
| An item list appended beside each batch | Not built: two files and a directory would share one checkpoint, and a released checkpoint has no items for its prefix. |
| **Derive everything from the finished output** | The checkpoint stays as it is. A released checkpoint or a finished export gains items, copies and originals. It costs a second read of the file. |

An original's name starts with its row number and appears by rename, so the directory is its own checkpoint. The cost is
that a record deleted between the walk and its download is reported as missing.

`go test ./internal/cli/export -bench Run`, 500,000 rows of 500 bytes from a prepared stream, thousands of rows a
second, alternating, on a 32-core machine at a load of about 25:

| Version | JSON Lines | CSV |
| --- | --- | --- |
| 474762e, no item list, five runs | 231 to 286 | 212 to 230 |
| item list in one goroutine, two runs | 134 to 142 | 132 to 133 |
| reading and hashing beside encoding, three runs | 160 to 189 | 124 to 159 |

So the list adds about 2 s for each million rows of JSON Lines, and about 3 s for CSV. Overlapping it with the walk would
hide that, and was not tried.

## Wrong guesses

- **Further members on the last line of `/v1/export`.** A test of this project compared `{"end":true}` as bytes, so
  clients may too. The summary is sent only on request, or when a source was skipped.
- **`has_content` from the first connector with the methods.** The wrappers for peers and aliases always have them, so
  `--originals` would have scanned a native source once for each row. It now looks at the innermost connector.
- **Trusting the source's length.** A client that has received `Content-Length` bytes takes them for the whole. The node
  withholds the last bytes until the source has ended too.
