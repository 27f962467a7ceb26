# The sources `directory` and `mysql`

## `directory`
A share is a bucket with another listing, so the rows, filters, cursors and scans of `s3` moved to `connector/common/objectstore`, which both use.

Every file is opened through `os.Root`. That would allow a link that stays below the root, but none is followed: its target is already a
row under its own path, so following it would only repeat rows or loop.

A file system lists in no order, so each page reads all names of a directory and keeps the smallest after its key. The position is then
a path, which stays valid while files come and go. An offset into the listing would not.

## `mysql`
| rule | why |
| --- | --- |
| Values are written into the statement in hexadecimal. | A prepared statement costs a second round trip, and hexadecimal does not depend on the session's escaping mode. |
| A term is sent as all spellings that the engine treats as equal. | A collation's equality differs between columns and servers, and a stricter one would lose rows. |
| `FULLTEXT` indexes are not used. | They omit short words and stop words. |
| A statement scans a window of at most 30,000 rows. | A scan for a rare word then ends before its timeout, and at the same row on every node. |
| The field `time` needs a temporal column. | The order of a text or a number column need not be that of the times that it shows, and a keyset depends on it. |

## A thousand rows and a million
These are single runs of `fedsearch search` and `fedsearch count` for one word, against one node on loopback, on 8 cores of a machine whose other cores were busy. The table has rows of about 500 bytes
and no text index. The directory has 1,000 entries in each subdirectory. They are hard links to 262 small files in 15 formats, among them MSG, `winmail.dat`, RTF, DOC and XLS, so no read reached the disk.

| Source | First page: 1,000 rows | 1,000,000 rows | Count: 1,000 rows | 1,000,000 rows |
| --- | --- | --- | --- | --- |
| `mysql` on MariaDB, with the word in 1 row of 500 | 0.06 s | 0.42 s | 0.05 s | 10.7 s |
| `directory`, with the word in 1 file of 12 | 0.15 s | 0.12 s | 0.12 s | 64 s |

The node's resident memory peaked at 115 MB. OCR was not run on a million files.
