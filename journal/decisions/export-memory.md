# The memory of concurrent exports

## Problem
Three exports over 60 sources got 503s, stalled for 12 s, and delivered 74,000 rows/s together (`workloads/three-exports.yaml`).
The first export sized its replies for the whole class. When its share fell, all its streams paused, and the merge fetched the sources
one at a time, a round trip each. Read-ahead could also fill the class, which left nothing for a needed reply.

## Changes
Rows/s of three exports, in one run of 12 to 20 s each on a shared machine. Each row includes those above it.

| Change | Rows/s |
| --- | --- |
| the new scheduler only | 88,000, with refusals |
| read-ahead stays below the class's capacity; replies are sized by latency | 34,000, no refusal, stalls of 13 s |
| an export starts small, and a falling share shrinks its replies instead of pausing its streams | 169,000 |
| a stream asks for its next reply without waiting for the merge's demand | 195,000 |
| half of the share is divided by latency and half equally; no allowance for buffers | 239,000 |
| delivered rows are freed at each checkpoint, and a source is budgeted 1.75 replies | 267,000 to 288,000 |

Dividing none, a quarter, half and three quarters by latency gave 187,000, 217,000, 239,000 and 240,000. Three smaller replies for each
source gave 182,000. Budgets of 1.5, 1.6, 1.7 and 1.8 replies gave 200,000, 242,000, 267,000 and 267,000.

The target of 300,000 is missed. The bound is memory: a fifth of the default `memory_limit` holds about 150,000 rows, and a round trip
takes 190 ms on average. Capping a single export at half of the read-ahead cost 54% more requests, and was undone. It delivers 212,000
rows/s, against 186,000 for `4153d1c` in a run side by side.

## An export leases its share, and asks only for the rows that fit

The test of three exports failed in about 1 run of 100, with six round trips between two checkpoints. A trace showed three causes:

- An export sized its replies for a share that it had not leased. Another export took that memory, its streams paused, and the merge
  waited for them one at a time.
- The limit applied to the bytes of a reply, and the rows to ask for came from the reply before. So every first reply, and every reply after
  a fall of the share, was discarded and requested again. Offsets were requested for the merge's whole read-ahead, whatever the share was.
- The share was only computed at a checkpoint, and a scan has one in 120,000 rows.

Now the lease grows to the share before the replies are sized, the share follows each batch, and the demand itself is cut to the rows
that fit. The lease keeps a part for each stream, at least two small replies, also while other streams hold more than theirs. Three exports of 30 sources with 4,000 rows each, on a node of 128 MiB
and a fake clock, before and after:

| Sources | Longest wait, ms | Total, s | Rows fetched for 360,000 | Exports refused |
| --- | --- | --- | --- | --- |
| keysets | 400; 200 | 2.8; 2.6 | 476,000; 360,000 | 0; 0 |
| offsets | 2,100; 200 | 7.2; 2.4 | 822,000; 361,000 | 2; 0 |
| one row in 211 has 100 KB | 2,000; 1,800 | 17.3; 5.5 | 1,066,000; 363,000 | 0; 0 |
| fixed pages of 1,000 rows | 1,100; 1,500 | | | 2; 1 or 2 |

Leasing the share did not help by itself, and neither did the larger admission. Cutting the demand removed the waits, but made a scan that matches nothing
seven times slower until the share followed each batch. Two fixed pages of each source exceed the whole class, so one export runs and the others
resume from their checkpoints. Without a part for each stream, exports that started at the same instant still waited up to 12 round trips.
With it, 1,200 runs of the test had no wait above four. `three-exports` went from 267,000 to 303,000 rows/s, and one export from 256,000 to 295,000, in one run
each on a shared machine. A budget of 2 replies for each source gave 272,000 and 264,000.

One case remains on so small a node: when a sparse scan reaches dense matches with rows of 100 KB, one of three exports is sometimes refused, and resumes.

Leasing the whole share at once had a cost. Of eight exports whose clients read 1,000 rows/s, five were refused, because the first ones could not
free their read-ahead within the second for which another is queued. The lease is now also bounded by twice what the export delivers in a second, and
none of the eight is refused.

## Three exports with the new reader

`three-exports` delivers 15% fewer rows than with d9fd47e2. Its replies are about as large, but it sends 9% fewer a second, and the node uses one core of four. These runs of 7 or 8 s are from a loaded machine.

| Change | Three exports, rows/s | One export, rows/s |
| --- | --- | --- |
| none: a budget of 1.75 replies for each source | 224,000; 221,000; 220,000 | 252,000; 263,000 |
| no weighting by consumption | 227,000 | |
| a budget of 2 | 200,000 | |
| a budget of 1.5 | 262,000; 225,000; 208,000 | 310,000; 323,000 |

The budget of 1.5 helps one export, but with three it raised the p99 of the wait for a checkpoint from 170 and 183 ms to 246 and 294, and was no faster in two runs of three. It was not kept.
So the rate is the exports' 20% of `memory_limit` over the round trip.

On a simulated clock the same exports deliver 330,000 rows/s, and the slowest source never pauses. On real processes it paused for about 100 ms after half of its replies. These are three runs of 10 s
on an idle host with 32 cores, five settings side by side.

| Setting | Three exports, rows/s |
| --- | --- |
| a budget of 1.75 | 239,000; 242,400; 239,600 |
| that, pausing at 80% of a reply | 236,200; 239,000; 239,000 |
| a budget of 1.65, pausing at 80% | 297,200; 289,200; 288,000 |
| a budget of 1.65, without the weighting by consumption | 299,000; 293,800; 298,800 |
| **a budget of 1.6** | **300,200; 298,400; 299,600** |

Replies that are 9% larger gain 25%, so the pauses must become rarer too. Why is not known: one of 15 runs of the earlier code also had 273,400. The budget of 1.6 is near the point at which the lease
refuses streams, as the runs with 1.5 show.

## Sources with small pages

An export asked a source for at most four replies beyond the demands of the merge, which a time order renews only when one has run out. A source with pages of 20 rows then delivered 80 rows
in a round trip, although its memory held more. The bound is now 64 replies. These are three runs on the idle host, over 60 sources of the preset `random`.

| Order | Seeds | Before, rows/s | After |
| --- | --- | --- | --- |
| `interleave` | 1 | 7,600 to 7,800 | 26,200 to 28,200 |
| `newest` | 1 and 509 | 9,200 to 9,800 | 16,000 to 21,600 |

On a simulated clock, `newest` gained 1.7 to 2.3 times on five of twelve seeds and nothing on the others, for 3% more requests. Two things bound the rest:

- **A dense source without ranges** delivers one reply in each round trip. It was the slowest on five of those seeds, at 1,500 to 16,000 rows/s, and no reader can send its requests sooner.
- **The lease** is 8 MiB and twice what the export delivers in a second, so a slow export stays small. With 32 MiB, those five seeds gained another 1.4 to 1.8 times. That was not kept, since a client that stops
  reading would hold four times the memory.
