# A source declares where its rows without a time sort

## The problem

A seekable source is resumed with `time >= K`. That range omits the rows without a time, and the reply does not show it. The engine inferred where
such rows sort from first rows, last rows and probes at high offsets, in about 1,700 lines. Every rule had a source that misled it, and each fix added
a rule: the known issues of this one kind grew faster than they were closed.

## Options

| Option | Result |
| --- | --- |
| More inference | Rejected. Two sources can give equal replies to every affordable probe and differ in the omitted rows. |
| Delete the inference, and keep the ranges | Rejected. In a trial, 79 stored walks ended early with no error. |
| Never use ranges on `native` and `rest` | Loses no row, but takes start times, previous pages and half the token's capacity from well-behaved sources. |
| **Ranges only with `null_keys`; cursors otherwise** | Chosen. The default loses no row, and the fast path rests on a statement that `fedsearch check` tests. |

With `null_keys: none`, a walk of 60 rows in pages of 25 takes 3 requests in every order, and none is a probe (`TestDeclarationSavesTheProbes`).

## Details that tests decided

- **The token does not hold the declaration.** A contradiction fails the page and leaves the position as it was, so the same bookmark continues once the
  setting is corrected. For the same reason a position does not record that `none` or `first` excludes a trailing segment.
- **A `native` source with an exact `time` counts as `first`,** because its protocol says so, and those entries must work unchanged. Since nobody has
  declared it, one request at the end of the stream looks for rows without a time that do not lead it, and refuses the source if it finds any.
- **A setting can change in the middle of a walk.** A position that was reached without the declaration can hold a key that the declaration would not
  assign: a source with no time at all counts as the oldest until it says `last`. Such a position keeps the earlier key rules. Without that,
  2 of 200 random cases failed, one of them with unmarked repeats. `TestDeclaredSources` compares them with a sort of all rows.
- **Cursors do not pass a result cap, and ranges did.** An undeclared source that ends each result after 100 rows gave 170 of 170 rows before, and 100 without
  ranges, with no error. One range from the last key now follows the end. A row in it that the cursors still do not reach refuses the source.
- **Walks of token formats 1 to 5 keep the inference,** since their positions hold inferred keys. One bit of format 6 tells them apart.

## The sort key of the built-in connectors

PostgreSQL, OpenSearch and IMAP sort their rows themselves, and still went through the inference and its probes.

| Option | Result |
| --- | --- |
| A key beside each row | Not built. The overlay, the owner's messages, the gateway's replies and row lists would each carry a second time, and the merge would order rows by a value that nobody sees. |
| **The earliest value of `time` is the key** | Chosen. That member already travels everywhere, and an iterator reads it as it reads a declared source's. |

Multiple, malformed and infinite times needed no change: the connectors show what the server has parsed, and limit it to the years of RFC 3339, which
keeps the order. Three cases differed, and the connector now corrects each:

- OpenSearch returns a `nested` time from `_source`, also one that was written before its mapping and never indexed. The hit's sort value now decides.
- PostgreSQL leaves out an array of times that exceeds `max_row_bytes`. The row now shows the time of its key.
- The offset of an IMAP arrival can move it past the year 9999. Both the rank and the row now have that year's last second.

A node recognizes these sources behind a gateway by `reverses_ties`, which entries of earlier releases have too. `conformance.CheckSortKeys` counts no
probe in a walk from the first row. After a start time it counts at most one, which asks whether rows without a time end `newest`.

An undeclared source still looks ahead when a reply ends with rows without a time. Giving them the key of the row before, with no such check, is not safe
while the position is a key: once that row is deleted, the unread ones among them fall behind the position. It needs a position that is only a cursor and an anchor.

## What remains

A declaration that is false only for rows which the ranges omit is invisible to a walk. Only `fedsearch check` and a catch-up's second access path find it.

## The requests that check a contract

These are the only requests that check a contract. Each is sent about once in a walk.

| Request | When | A contradiction |
| --- | --- | --- |
| The last row without a time | The ranges end, or may end on this page, and `null_keys` is implied or says that such rows end the order. | That row does not lead a source whose entry implies `first`. |
| The rows after a reply | That reply ends with the first rows of a trailing segment. | One of them has a time. |
| A range after the last row | A result that was read by cursors has ended, and the source applies ranges. | It has a row to which no cursor leads, as under a result cap. |
