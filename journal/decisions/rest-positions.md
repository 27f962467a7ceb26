# Positions in REST sources

## The problem
The connector's own time paging held a time and the hash of the last row. Tests on mocks showed four faults.

| case | result |
| --- | --- |
| no total, flag or link | never ended: the anchor is read again, so no page is empty |
| the last row is deleted, and another has its time | `source_changed` |
| ties change their order between requests | rows lost and repeated, with no error |
| ServiceNow: hidden rows are deleted while the cursor holds their count | visible rows skipped |

## Which ties were consumed
| option | outcome |
| --- | --- |
| Sort each run by id in the connector | Rejected on paper. It changes the order of existing bookmarks, and a first-page bookmark has no cursor by which to recognize it. Graph's ids do not fit a cursor, so it would sort by hash. |
| A count and a checksum of the consumed rows | Rejected on paper: it notices a change, and cannot repair it. |
| A bitmap over the run sorted by id | Rejected on paper: one deletion shifts every bit. |
| **A 63-bit vector whose dot product with an id's hash says "consumed"** | Chosen for runs of up to 56. It keeps the API's order, and is exact under any deletion and any permutation. Gaussian elimination fails for about 1 run of 56 in 128, which then uses the next form. |
| **The hashes of the last row and of the two after it** | Chosen for longer runs, where reading the whole run for each page would be quadratic. A run of 2,000 takes at most 41 requests for 40 pages of 50. Two of the three must be adjacent, because after a reordering one row alone is found at a wrong position. |

A row that is alone at its time keeps the 16-byte cursor. The other forms take 24 bytes.

Wrong guesses:
- An offset counted from the request's own offset. With Graph's leading empty pages a search then advanced 5 of 1,486 items for
  each request. It now counts from the first page that has rows.
- Verifying a page by all its ids. The rows that a rounded bound admits are ties of an earlier time, and differ between two
  requests. Only the last run is compared.

## Which of the two proofs serves a source
The engine's keyed proof compares ids, and is exact among any number of ordered ties. Among unordered ties it has only a digest, so it marks a
run after any change, and refuses one that differs between requests. That is how PostgreSQL sorts under different limits.

| option | outcome |
| --- | --- |
| The engine for every new search | Rejected on paper. An API that reorders short runs works with the vector above, and would be refused. |
| The engine for every new search, with short runs sorted by the connector | Rejected on paper. It changes the API's order, and a stable offset inside a sorted run is a second logic again. |
| Ids in the connector's cursor | Rejected on paper: a third copy of the comparison, and of the test of a false declaration. |
| **The engine if the entry has `orders_ties_by_id` and pushes `time`** | Chosen. The connector then only passes an opaque offset through (`RangeCursors`), with [the last row of a short reply](../bugs/rest/rest-hidden-rows-refuse-ordered-ties.md). The method's cursor type tells such a search from a stored one. |

That choice costs requests. These were measured while the engine still computed the offsets. They are those of a walk over 1,000 rows at rest, at `page_size` 50 and 200, with `max_page_size: 100` and `paging.has_more`.

| Rows in a run of ties | The connector's cursors | The engine |
| --- | --- | --- |
| 1 or 8 | 20 and 15 | 20 and 20 |
| 300 | 24 and 16 | 27 and 26 |

An API that lowers each limit to 30, and ends only with an empty reply, takes 1.5 to 2.6 times the requests. A scan of 3,000 rows of which 5% match takes 112 requests
instead of 40, about as many as with offset paging (103), because the engine splits it into ranges.

Sources without the declaration, partitions, stored tokens and gateway entries of 0.7.0 keep the connector's cursors. Those now count their consumed ties, in
bits that an offset never reached and that the successors' hashes gave up (20 bits each instead of 31).

## Offsets past hidden rows
No row can confirm such an offset, so no cursor holds one. One call passes the hidden rows, and then reads the empty pages
again. With a doubling limit, 3 visible rows among 2,500 take fewer than 40 requests at `max_page_size` 20. Rejected on paper:
comparing `X-Total-Count`, which every insertion changes.

## A cursor that stops before the total
Counting rows in the cursor finds a result cap. But a list that is read newest first, with arrivals and retention, also ends
short of both its first and its last total, and the two totals can even be equal. So a shortfall starts a second pass without
rows, and only the same count twice is a cap. It costs up to 9 bytes in the cursor. Any other result expires the cursor, so that the engine
seeks its position again: the cap may have been lifted. A walk that was short by chance pays two more passes.

A list with constant arrivals is short in every pass, so the cursor also holds 24 bits of the hash of its first row, where `max_cursor_bytes` leaves space. The rows that
now precede that row explain the shortfall, and the list ends without a second pass. Rejected on paper: the hash of the last row, which retention deletes first, and
ending after a second short pass, which loses the rows of a live list whose cap was lifted.
