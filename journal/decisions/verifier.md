# One verifier decides which rows are new

## Problem

At 4153d1c, `scan` found a position among its ties by about fifteen rules, each added for one fault, and any of eleven files could
change a position. It still lost rows with `complete: true`. One reordering of 100 ties lost rows in 78 of 200 walks, because an anchor
with fewer ties before it than were consumed counted as "ties were deleted". A range that ended counted as the end of the stream, so rows
without a key came at page size 50 and not at page size 5.

## Decision

Three packages replace it.

- `verify` takes a proof and a segment of consecutive rows, and answers found, ahead or missed. It can move a proof back and never forward.
  So its result can be kept even if the join that it rests on is not confirmed afterwards, at the cost of some marks.
- `unordered` has the same signature for streams without a key.
- `scan` sends requests. A `reader` reads one range in sequence, and a `Stream` is a list of readers over adjacent ranges.

A reader keeps a *window*: the rows of the replies since its hint's cursor. Fixed pages, short replies and replays all append to it and
ask the verifier again. The verifier says from which row on its answer needs the rows to be consecutive, and only then is the earlier
reply read again. Before, a continuation, a search and a nearby search were three code paths with their own boundary cases. One of those
cases was the `source_changed` after an insertion among fixed pages.

The count and the digest of a proof describe what was *consumed*, and are never replaced by what a later reply shows. If a source breaks its
declared order of ids later, the digest still fails and the run comes again.

## Options that lost

| Option | Why not |
| --- | --- |
| Trust a declared order of ids from the first tie | `[4 1 2 3]` turning into `[1 2 3 4]` after one row looks exactly like three insertions. Below 8 consumed ties, an unread tie before the anchor now restarts the run, and marks end at the old anchor. |
| Stand at the next row's key, with no ties | It needs one row of lookahead, which costs what reading the anchor again does. It also hides rows that arrive between the two keys. It is used only for a source that has consumed nothing in a time order. |
| Verify a long run of unordered ties by a second pass at its end | A source whose million rows have no time would be read twice. The page lists the source as unverified instead. |
| Drop the count of restarts | Ties whose order depends on the limit, as in a top-N sort, restart for ever. The count stays with a bound of 255. From the second restart on, the reply is read again and must be stable, and such requests use the full limit. |
| Hide every row that arrives behind the watermark | A source is asked only when its bound is reached, so this also hid rows that arrived *ahead* of the reader. It applies only to sources that have consumed nothing. Others still deliver such rows as `late`. |
| Read one more row of every unordered source, to know the anchor's successor | 1.2025 rows for each row needed against a bound of 1.2. Only offsets pay it. |

## What went wrong

- A retry first ended the step with an empty batch. A page could then end between two retries and forget their count, so a looping source
  gave `scan_limit` pages for ever. A retry now stays inside the step.
- Brent's algorithm fired after a source was repaired, because the token held a hash from the loop. The old code had three rules for that. Now a
  suspected cycle is checked by following the cursors until a reply recurs, so the answer depends only on how the source behaves now.
- An empty reply counted as a full one toward the right to split ranges. A source that starts every range with 40 empty replies then
  split for ever.
- When a page's first row was the first row of the window, the window became empty and still counted as the start of its range. Three rows
  were lost in 1 of 2,000 seeds of `TestLiveTies`.
- A replay of an unordered stream rejected a moved anchor, went on, and accepted the same anchor once its predecessors had left the window.
- An unordered source with fixed pages, whose rows at each page boundary swap before half of all requests, lost a row in 15 of 3,000 walks. Rows
  that came again were counted twice, so a replay expected the anchor too late, and took its move forward for deletions. Correcting the count
  in both directions made it 155 of 2,500, because a window's repeated rows bias the expected index on purpose. Only lowering it left 1 of 3,000:
  an anchor that began a window counted as attached to predecessors that were not in view. With both fixed, 7,000 walks lost none.
- The reader did not become smaller. `verify` has about 600 lines, as hoped, but `scan` and `unordered` together have more than `scan` had. Rows
  without a readable key, empty replies and the detectors of unordered sources take most of it, and none could be dropped without failing a test.

## What a second reading found

A second fuzzer (`model_source_test.go`) changes its sources mostly where the walk stands, and combines every kind of cursor and range
with rows that have no time. It was compiled against 4153d1c too. Each fault below was found by it or by `workloads/live.yaml`.

| Fault | How often | Fix |
| --- | --- | --- |
| A row with an unreadable time that starts a parallel range was taken to precede it, and was lost. The first fuzzer only had sources that return such a row in every range. | 115 of 1,968 walks over unchanging seekable sources with 2% or 20% such rows; 9 at 4153d1c | Such a range is not joined. The stream reads on from its last row. |
| A replay resumed at a hidden offset that deletions had moved onto the rows without a time. It took them for the start of the stream. | 1 of 3,500 walks | The replay stores whether it has passed a value. |
| Retention deleted every row with a time. The remaining rows then seemed to lead the stream. | 1 of 13,000 | They lead it only for a walk that has started at a time, and has consumed none of the source. |
| Arrivals of exactly some pages made a healthy source fail with `cursor_loop`. | 6 to 10 pages in each run of `live.yaml` | A reply must recur three times. |
| A source that ignores its offset, and still ends after its total, could end the walk. | hidden by the rule above | A replay that has led back cannot end without its anchor. |
| A tie that the verifier gave up came again, and was taken for a cycle. | 2 of 8,000 | Giving it up resets the detector. |
| Marks ended at the last tie of two replies that were not consecutive. | 1 of 7,000 | They end at the anchor, or after it. |
| Previous skipped rows on a page whose run of ties had started again. | under 1% of 3,000 | It gives the whole run, marked. |
| Deletions between two replies of a replay hid the ties of the position, which then came again although none had changed. | 13 of 22,000 walks with changes between requests; now 2 | A proof moves back only if a second read confirms the join. After four failed attempts it does so anyway. |
| An unordered source whose times have a trend, and whose ids have none, was replayed from its first row on a resume. | once in every such walk | The position takes the time of its anchor. |
| One row inserted three before the position of an unordered source with offsets still gave marked repeats. | whenever the row broke a trend of the ids | Offsets always read the anchor's successor. Without it, a shift of one row with two attached rows counts as an insertion. That replaced the rule on trends. |
| Arrivals brought earlier rows into the probe that asks whether rows without a time end the stream. Those rows became ties, and repeated later. | 1 of 10,000 seeds of `TestLiveSources` | The probe ignores rows that were read or sort earlier. |
| A tie that had passed others came again in a later reply. That was taken for a shift, and the window lost the others. | 2 of 20,000 seeds of `TestLiveTies` | Such a window is read again. |
| A reply from inside a short run hid that the source does not keep its declared order of ids. | 1 of 20,000 seeds of `TestLiveSources` | Below 8 ties, and without the anchor, the run is read from its start. |
| A cursor that led back to before the window went unnoticed, and gave marked repeats. | 2 of 15,000 seeds of `TestRandomCycleRepeatsNoRow` | A reply that holds the window's first rows leads back. |
| The second read of a page left out its first row, also where that was a tie at the start of a range. | 1 of 50,000 seeds of `TestLiveTies` | It is compared. |
| Replies that were read ahead stayed reserved after the end of their range. | 113 of 4,000 streams | They are released. |

On 14,947 walks over unordered sources with insertions and deletions, 82 lost their position against 677 at 4153d1c, and 35,000 rows were
marked against 47,000. Neither lost a row. When up to 20 rows around the position are also shuffled without a change of their content,
35 of 6,694 walks lose rows against 21, and 156 lose their position against 1,028. The old code refused what the new one takes for an
insertion. Moving 12 rows further back from an anchor whose predecessors are not recognized took that from 47 to 34. Refusing there instead
gave the same 34, and 286 lost positions.

## What remains

A deletion and an equal insertion between the two reads that join fixed pages cancel, and the rows that the deletion shifted past the
page boundary are lost. `TestLiveTies` met that in 2 of 10,000 walks when it changed the source before up to every request. Reading the later page again too
would need four changes instead of two, for half as many requests more, and would still be no proof.
Where ties have an order, the second read now compares the whole page, which finds such changes inside it for no request more.
`TestShiftsThatCancelAroundAFixedPageHideRows` keeps the case, and the fuzzer does not mix the two kinds within one page.

With seed 700457 of `TestRandomCycleRepeatsNoRow`, a looping source is refused with `source_changed` instead of `cursor_loop`.

An unordered source whose cursor leads back can make its last row look like one that an edit has moved to the end. The rows before it then
come again with a mark, and the walk is not refused. To tell the two apart would take one more rule among the detectors, and no row is lost.
`TestLeadBackBeforeTheLastRowGivesMarkedRepeats` keeps the case, which is seed 45006996 of `TestRandomCycleRepeatsNoRow`.

## The losses that the second reading left open

**Changes between requests.** One export in 1,500 and one navigation in 3,000 lost rows, depending on the Go scheduler. The modelled source now
records its replies, and can prove that a row crossed the boundary of two replies and returned between their reads. Repeating the two seeds
at 4695ad1 lost rows in 93 of 2,000 and 6 of at most 600 runs, each time with that proof. `model_concurrent_test.go` orders requests on the fake clock, so a
seed fixes the result, and it fails on any loss without the proof. With a change before one request in 10, 11 of 18,000 exports and 1 of
12,000 navigations lost rows, all with it.

**An unreadable key after empty replies** was a fault, in 22 of 100 walks of `TestUnreadableTimesAfterEmptyReplies` over an unchanging source. One empty
reply at the start of a parallel range, or 8 at the end of the one before it, moved the position to the bound between them. A row with an
unreadable time that started the range then seemed to precede it. The position now stays at a consumed row. A range passes up to 2 empty
replies within its first step. After more, or after 8 at its end, the stream reads on from its last row without parallel ranges. Doing so after the first empty reply was
simpler, but would end parallel reads for any source that sends one now and then.

**Two cases stay**, and `keys_limits_test.go` asserts them.

- At a start time or a turn there is no consumed row to read on from. Many sources return a row with an unreadable time in every range, so to
  deliver those that start a range would repeat all the earlier ones.
- A source whose timed rows are all gone looks like one that never had any, unless a stored probe says otherwise. To deliver its rows would put
  those of every source without times after each start time.

## No silent loss

This section replaces "What remains" and "Two cases stay". The five silent cases had one cause: a position was accepted on evidence that
was no proof. One statement in `deliverRows` now lists the source if the evidence spans two replies, or if a key was inferred from another
row. A source without any time at a start time is listed too. On `live.yaml`, 75 of 39,492 pairs of a page and a source with a key were listed.

| Option | Result |
| --- | --- |
| Count a join as proven if the second read covers the range from its start | Not built. A row that leaves a pushed filter and returns defeats it. |
| Make short replies share a row, by a prefix request or a greater limit | Kept. Reading the prefix to the exact row took 66 to 81 requests for 600 rows, and one prefix request takes 54 to 60. Forgetting the attempt between pages gave a walk without an end over 20 empty replies (`TestSimulation`, seed 1839), so a stalled position joins. |
| Let a range of fixed pages begin with a quarter of a page of earlier rows | Kept. A seekable REST source was listed on 5 of 12 pages, and now on none. |
| Deliver the unreadable rows that start a range | Many sources return all earlier ones there. |
| Refuse only the turns next to an unreadable time | It needs a key for each such source in the token. A match with such a time ends Previous for the walk. |

| Fault | Cause | Fix |
| --- | --- | --- |
| `cursor_loop` on a healthy source, in 10 of 2,000 walks of `TestChangesBeforeMostRequests` | Changes between requests can imitate any loop. | The last requests are repeated, and a differing reply starts a replay. |
| A lasting `cursor_loop` or an unmarked repeat behind a gateway, in 6 of 10,000 walks | The engine took the gateway's marked repeats for a loop, and its replay discarded the cursor that held the marks. | Marked rows are not checked. 2 of 15,000 walks still repeat a row of an unordered source without the mark. |
| Seed 700457 | The laps of a cycle ended at different rows. | Any row of a reply can match. |
| Seed 45006996 | A nearby search cannot tell a cursor that leads back from an anchor that moved to the end. | A whole replay decides. |
| `TestLiveTies`, seed 70011398 | Probably, the second read left out the row before the ties. The failure depended on the order of goroutines. | It compares the whole page. |
| An export lost a row to one insertion | A page number at a boundary read its earlier page only once. | That shortcut is deleted. |
| A REST source with `NULLS LAST` in both orders lost its rows without a time | The start of the opposite order was taken as evidence. | Its end is read without a range. With opaque cursors that is one more read of the whole stream. |

**Marks on `live.yaml`** mostly follow restarts, whose number depends on timing. In one run each, 6,023 of 8,268 marks did, and 8,600 of 10,307
at 4153d1c. Nearly all the others are in unordered sources, which 4153d1c also named with `cursor_loop` 68 times.

**The reader did not shrink.** Of 17 rules that were switched off one at a time, 7 failed a test. Three of the others were deleted, and 7 were kept
because they bound a search, save a replay or serve unordered sources. A much smaller reader would have to give up rows without a readable key, or the
detectors of unordered sources.

**Open failures.** The last run gave 10,000 seeds from 74000000 on to each of 13 fuzzers. Four seeds fail, and their causes are not known.

| Test | Seed | Symptom |
| --- | --- | --- |
| `TestChangesAroundThePosition` | 74006625 | `cursor_loop` on a healthy unordered source |
| `TestChangesAroundUnreadableTimes` | 74007896 | `cursor_loop` on a healthy source |
| `TestLiveTies` | 74001023 | An unchanging source is listed as unverified, although its ties fit in a reply. |
| `TestRandomCycleRepeatsNoRow` | 74000141 | A looping source repeats rows. |

## Open faults behind a gateway

A model of a REST API, read directly and through a gateway, found two faults that are not diagnosed. It is
`internal/service/gateway/rest_model_test.go`. journal/bugs/gateway/gateway-order-without-cursor.md has the cause of the first,
and journal/bugs/gateway/gateway-marker-of-moved-row.md one of the second.

- With seed 1630, one of 1,400, an interleave token of `4153d1c` gives the same rows in another order. The source has cursors and
  `ordered_by`. One row fewer is scanned, which suggests that the progress markers differ.
- At `5e12752`, 2 of 2,000 counts over a changing source failed with `invalid_response`. One of them has seed 5477.
