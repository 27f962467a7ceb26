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
