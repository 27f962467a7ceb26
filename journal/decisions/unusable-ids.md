# Rows with an unusable id, and other open limits of the stores

A row whose id is missing, duplicate or longer than `max_cursor_bytes` refuses its table or index by name. The token stays valid, and the walk continues once the data or the setting is corrected.
Each row of a keyset source needs a cursor that separates it from the next, and these rows have none.

| Option | Why it lost |
| --- | --- |
| Shorten an over-long id to a greater key that fits. | Tried on PostgreSQL. Of two ids with the same first 39 bytes, one was lost with no sign. |
| Accept an equal key. | Tried on PostgreSQL. The second row was lost when a reply ended between the two. |
| Add an ordinal or a hash to the cursor. | Not tried. Equal rows have no stable order, and a prefix is no bound in every collation and direction. |
| Replace such rows with one withheld row, as for a closed index. | Not tried. It is the most likely fix for missing ids, and changes the stream of three connectors. |

The expected failures are `TestRowWithoutAnIDRefusesNoOtherRow`, `TestDuplicateIDRefusesNoOtherRow` and `TestOverlongIDRefusesNoOtherRow`.

## A full pool of dead connections

A further connection for a pool that is full and silent served the waiting request, but also exceeded the pool's maximum whenever the server was merely slow. That attempt was undone
(`TestFullPoolOfDeadConnectionsServesTheNextRequest`).
