# Loop guards

## Problem

A source can loop under ever new cursors, across requests and nodes. A token has about 12 bytes a source to notice, and a guard
must not refuse a healthy walk of 100 million rows.

## Long cycles

Brent's algorithm compares every row with one stored hash. At 32 bits, 100 million comparisons raise a false alarm in 2% of
walks, and the alarm cannot be confirmed by asking again, because the stored row has no cursor. Forty-eight bits did not fit.

Storing the *extreme* hash of the epoch instead (after Nivasch's cycle detection) changes the arithmetic. A new row can be
confused with the running extreme only if it is nearly as extreme, which happens about ln n times in n rows. Stored as a
floating-point code with 27 significant bits, that is about 250 × 2⁻²⁷ = 2 × 10⁻⁶ for the whole walk, in 32 bits.

The bound on where duplicates began was first claimed from the second epoch on. A property test showed that the first epoch
includes the rows before the cycle, so it holds only from the third.

## Short cycles

The hashes of the last row, the first row and the starts of the last two replies catch what sources commonly get wrong, before a
duplicate. They are short, so a match is only a suspicion: the stream reads on for up to five replies and looks for a true
duplicate. The first version recorded a reply's start again each time a page resumed inside it, which pushed out the older start;
at page sizes 1 and 7 a two-page cycle then delivered a duplicate.

## A bad cursor in the token

A reply can hold good rows and a cursor that leads back. The page is served, and the token is poisoned: it stayed refused after
the source was fixed. The end-to-end tests found this.

- *Replay from the start*, as for an expired cursor. It costs the depth of the walk before a still-looping source can even be
  reported, and with `allow_incomplete` it would hold up every other source. Not built.
- *Read on from the bad cursor* until the last consumed row comes by again (chosen). It costs the length of the cycle and needs
  no token state. The last request ends exactly at that row, so a source that still loops gives its bad cursor again.

`run-ahead-cursor.md` has the guard that catches every cycle before a duplicate.

## A cursor that leads back once

A reply that holds the anchor's short hash, from a source that does not loop, is either an overlap or chance. The first fix
restarted the stream to find out. With short replies that replay crossed a page boundary, the next page met the same chance match
and restarted again, and a walk over 68 healthy sources never ended. The repeated independent check found it. The replay is now only
a question, asked within one step: is the row at the anchor's row count a different one with the same short hash? The position
moves only if it is not.

After a two-page cycle was repaired, a token with 16-bit hashes still delivered the two pages again: the probe found no cycle any
more, and one short hash was not trusted. Both reply starts and the anchor in sequence now count as proof.

That left a cycle that leads back to the middle of a reply, by more rows than the next reply holds, and any cursor that led back
once beyond the first 24 replies. The guards had also grown to three procedures that each read on from a suspect cursor.

## Any recent row: the history

An independent harness showed 1 to 320 duplicates for cycles of one or two *source* pages, because the engine's replies are 10
rows or fewer, so such a cycle is many replies. A source's owner would call it a two-page cycle all the same.

No guard can do this for 60 sources. To tell whether 10 rows are among the last W, with few false alarms, takes about 2 bits for
each of the W rows, and a token has about 100 bits a source. But most of the token is empty with fewer sources.

| Option | Outcome |
| --- | --- |
| Keep each cursor before the anchor, by a second request, so that every reply overlaps the last | Rejected on paper: twice the requests, and impossible with fixed pages or a reply that ends at the jump |
| Compare every row of a reply with the two reply starts | Rejected on paper: at 16 bits, 2 to 3% of scans and of 1,000-row pages would take a second round trip |
| A hash of every 10th row | Rejected on paper: the same bits as the next option, and blind when a page splits a turn |
| 16 bits for each row | Rejected on paper: 3 sources would keep 440 rows |
| **4 bits for each row, in the room that is left; ask for at least 5 rows** | Chosen: 1,839 rows with 3 sources |
| A new token format with a wide anchor and narrow hints | Rejected: a fleet in mid-upgrade would refuse the new tokens. The history follows the state, where old nodes do not look, and it widens the anchor too |

What it costs, by `TestPageCost` (before, after):

| Walk | Requests a page | Rows a page | Pages above one round trip | Token |
| --- | --- | --- | --- | --- |
| 60 sources | 5.0, 5.0 | 50, 50 | 0, 0 | 3,959, 3,999 |
| 13 sources, so that pages split turns | 6.0, 6.0 | 50, 55 | 0, 0.03% | 979, 3,999 |
| 3 sources, pages of 1 | 1.0, 1.0 | 1, 3.6 | 0, 0.3% | 308, 992 |
| 3 sources that send a random part of each limit | 10.3, 13.0 | 50, 82 | all; median 4, 6 round trips; p99 8, 12 | 312, 3,999 |

The last row is the price of replies under 5 rows: each is in the history by chance, and the next reply must refute that. Keeping that
reply for the stream would save the request. It was not built, because a reply that is shed for memory must leave the stream unchanged.
The first version also compared short runs that follow the anchor in its own reply, and 49% of pages of 1 took two round trips.
It also asked for 5 rows in every request, so a source with pages of 10 that was one row off a turn stayed so, at two round trips a page.

`BenchmarkResume`, three alternating runs: 192, 194, 212 µs before and 181, 195, 200 after; `newest` 1.37, 1.39, 1.53 ms and 1.43, 1.43, 1.53.

What it gains: in `workloads/loops.yaml` (one run each) wrong pages fell from 519 to 0.

## One procedure: the lap

Every suspicion now reads on from the cursor until the anchor comes by, and each match adds its bits to one number. At 44 bits rows
are skipped, at 28 the source is replayed, and in between a short replay decides. Skipping at 32 bits looked safe, but a fleet that
serves 10⁹ replies would then drop rows of healthy sources a few times a year. A replay at 20 bits looked safe too, but it can end in
`source_changed` on a live source, so a chance match would lose a position.

The replay that was rejected above is now the fallback beyond 64 replies. It is paid once: the token that ends it keeps the cursor
*before* the anchor, so later refusals are quick, and a repaired source continues from there.

## What the random test found

`TestRandomCycleRepeatsNoRow` first failed for 36 seeds in 10,000. All had a source that serves rows beyond the point where its
cursors lead back.

- A cursor from inside a reply led back. The search for the anchor took that for inserted rows and raised the row count, which changed
  the turns. Only a replay changes the row count now.
- A lap that met a second jump no longer matched the history, and was dropped. Matched rows now accumulate.
- A search went round the cycle, found the anchor, and the request after it missed it again: `scan_limit` for ever, in 3 seeds of
  50,000. The search now stops at a duplicate, and the next request repeats the one that found the anchor.

Of 50,000 seeds, 35837 still delivers duplicates: a reply of three repeated rows, then another jump. The test also avoids long
cycles that start before the position, since a replay cannot pass them.

Writing that test raised a case without any loop: an edited row that moves. If it was the anchor, the search followed it, and skipped
or repeated everything in between. The first fix required three known rows before a moved anchor. A review showed that this
refused 50 of 332 walks over sources with one ordinary change a page. The search now refuses only on positive evidence, when it finds the
anchor's predecessors somewhere else: 14 of 332.

The same review showed that a replay on the anchor's hash alone loses the rows that an edited anchor has passed, since the search at its
end follows the anchor. A lost row is worse than a repeated one, so without a history a deep cursor that leads back by a few rows, once,
repeats them. It also found that rows inserted with a past time were taken for a loop, because they were compared with the token's bound,
which is the time of the *next* row. Once the anchor is read, its own time decides.

## What the independent check found

A second harness, with 409 new cases and about 2,450 random jumps, found no broken promise under load, and these:

- With `allow_incomplete`, the page that met a loop stored the bad cursor. The source then fell behind, its time bound was lost, and
  116 rows repeated. That page now keeps the cursor before its last reply.
- A reply that was wholly in the history counted as 8 matched rows, so a single long jump could pass. 12 rows at either end now decide.
- Deleting the anchor's predecessor was refused 1 time in 16, when the anchor had the same fingerprint and completed the run.
- Behind a gateway, up to 7 rows repeated at about a third of the jump positions, because the jump falls inside the gateway's reply.
  That was first left as a limit, on an estimate of 7 rows of look-ahead. The repeated check then showed that it also let 15 of 2,192
  cycles of two replies through. A run of 5 is enough, so the engine now holds back 4 rows, and no gateway case of the harness delivers
  a duplicate within the history. With 10 gateways and a word in 1 row of 500 that costs 28 to 34 kB for 50 rows and no time; with
  source pages of 100, 63 to 71 kB and a median of 454 to 636 ms (one run each). Sending the history to the gateway was rejected on paper:
  the fingerprints of all scanned rows would have to come back, about 12 kB a page.
- Two or three edited rows that move together look like an insertion before them, which must stay exact. They are not caught.
- Asking for 5 rows puts more positions inside a reply, where they depend on the anchor. So in a small federation such a move, or a
  deleted anchor, now meets some positions that a cursor used to make exact: 3 of 12 in one sweep.

Of that harness's 949 cases 23 failed at `0f4883f`, as they did before the history: 15 with rows that move, 5 with a reply that repeats rows
inside itself, and 3 with a second fault during a replay or an incomplete page. The last of those lacked only a `row_offset`, which it now has.

## On real machines

24 engines of 2 cores and 60 sources on 6 machines, 80 to 300 ms away, with an MTU of 1,500. "Before" is `3285680`.

| Run | Result |
| --- | --- |
| 5,000 walks with think time, alternating, p99 in ms | before 322, 325, 324; after 324, 328, 326 |
| 1,830 walks; engines killed, paused and restarted; sources flapping | 12.3 million rows and 267,000 repeated pages, no violation |
| every engine upgraded in turn under 1,430 walks | no page wrong or refused; p99 376 ms |
| two sources cycle for 2 s in every 5, and cursors expire, under 1,530 walks | no wrong page in 186,000; an earlier run had 2 |

Those two pages were in walks with `allow_incomplete`. The one that was inspected had jumped back 2,986 rows, beyond any history: the
simulator's cycle is two pages of the request's limit, and the search for an anchor asks for 1,000.

## Which loops are found before a row repeats

A faulty cursor can lead back to rows that were consumed, once or in a cycle. If the source has a key, the engine sees that before any row
repeats, except inside a long run of ties that have no declared order. It does so for an unordered source too in these cases:

- The cursor leads to the first row, or to one of the recent rows whose fingerprints the token holds. A token with few sources holds up
  to 2,000 for each, and one with 60 sources only a few.
- The source's ids or times have so far only increased, or only decreased, and now turn back.
- The source has one cursor for each reply, and fills its replies up to the requested limit. The engine then has one reply overlap the next. If the source ends every reply at
  some row, the engine reads up to 32 replies ahead, and then replays a source that is at most 256 replies deep.
- Its opaque cursor leads back by at most three replies, which are fixed or short. The engine reads two replies ahead if the fingerprints cover less.
- The source has `loop_guard: run_ahead`, which finds every cycle that its second cursor meets, at the cost of up to three times the reads. The guard applies to
  walks that begin while it is on, until it is turned off.

In any other case, **rows of an unordered source repeat without the mark**. If the cursor leads back once, they repeat once. In a cycle they
repeat until the source has served about six times its distinct rows, and then the walk fails with `cursor_loop`. A cycle of over 128 replies
first takes up to two more laps, with the mark.
