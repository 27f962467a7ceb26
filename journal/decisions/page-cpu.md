# The CPU time and the memory of a page

## Problem

A page took three to four times the CPU time of a minimal Go program that sends the same requests. The targets were 1.9 such *floors*
for a pushed page and for `newest`, 2.0 for a first page, and 30 ms for a scan. In flight, those pages were to hold 120 KB, 400 KB, 400 KB and 1.5 MB.
The diagnosis was that each read had two goroutines, a timer with a channel and several contexts, and that each page decoded every source.

That diagnosis was mostly wrong for CPU time. **The CPU targets are missed, by far.** The gains are in memory, in nodes with several cores or many
sources, and in exports.

## Method

`BenchmarkPageCPU` runs the floor and any number of node builds at the same time, on one core each, over the same 60 simulated sources.
[A separate entry](format-6-figures.md#cpu-time-and-memory-of-a-page) has the command. The floor's requests are fixed: 5, 43, 60 and 25 for the four kinds.
A node's scan sends 38. Its target of 30 ms was 2.1 floors on the machine where it was set.

"Quiet" means a virtual machine with 32 AMD EPYC cores that ran nothing else. "Loaded" means one with a load average of 40 to 190, on which
the builds ran without admission by CPU lag. There, two builds in one run differ by about 3% by chance. The machines had no cycle counters, so
the profiles are timer samples.

## Results

Quiet, three runs of 5 s, with `7918d933` before and `1da32c9a` after. The later changes of the next section are not included.

| Page | Floor, ms | Before, floors | After, floors | In flight before, KB | After, KB |
| --- | --- | --- | --- | --- | --- |
| pushed | 0.45; 0.40; 0.39 | 3.49; 3.66; 3.17 | 3.51; 3.08; 3.06 | 205; 203; 196 | 229; 186; 184 |
| `newest` | 2.13; 2.28; 2.03 | 3.30; 3.39; 3.26 | 3.28; 3.14; 3.15 | 924; 998; 919 | 682; 622; 568 |
| first | 2.80; 2.75; 2.68 | 3.43; 3.46; 3.60 | 3.06; 3.41; 3.18 | 1,509; 1,287; 1,710 | 880; 947; 1,120 |
| scan | 16.1; 16.7; 16.9 | 3.41; 3.39; 3.30 | 3.26; 3.51; 3.25 | 2,184; 1,860; 1,921 | not valid, because of the timers below |

Loaded, in one run of all three builds side by side, with every change of the next section:

| Page | `d9fd47e2`, floors | `7918d933` | After | In flight, KB: `d9fd47e2` | `7918d933` | After |
| --- | --- | --- | --- | --- | --- | --- |
| pushed | 4.10 | 3.79 | 3.19 | 253 | 202 | 182 |
| `newest` | 3.73 | 3.54 | 3.12 | 1,213 | 952 | 789 |
| first | 3.94 | 3.98 | 3.34 | 1,452 | 1,378 | 1,128 |
| scan | 3.15 | 3.54 | 3.28 | 2,405 | 3,349 | 2,598 |

A scan still costs more than in `d9fd47e2`. Of its profile, 10% is the search for markup in each row, which that release lacks. The lower peak of scans under overload
follows that cost, and not admission: in the quiet runs no page was refused, and the core was 86 to 91% busy at 15 to 17 pages/s.

`pushed-peak` in the quiet runs, on eight nodes with four cores each:

| | Pages/s | Refused, % | p99 of served pages, ms | CPU a page, ms |
| --- | --- | --- | --- | --- |
| before | 7,774; 9,155; 10,035 | 5.8; 4.3; 1.7 | 1,275; 1,880; 919 | 1.76; 1.66; 1.58 |
| after | 9,855; 10,328; 11,196 | 2.3; 2.4; 0 | 1,079; 919; 1,003 | 1.36; 1.40; 1.33 |

Its 5,000 walks ask for 16,700 pages/s, which leaves 1.9 ms of the 32 cores for each page. The load generator takes 0.38 ms of that, and the simulated sources run on the same cores.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| The scheduler calls back, and a stream is polled by the goroutine that completes its request (`a4e89c18`). A read has one goroutine instead of two or three. | Loaded, one run: 2% for a pushed page, none for `newest`, 6% for a first page. It removes one of the two stacks of each read. |
| A request takes three system calls instead of five, and a large pool tests only a sample of its idle connections (`a7e111fe`). | The same run: none, 3% and 7%. |
| A stream is defined once for a page, not three times; sources are found without map lookups; a row is tested for valid UTF-8 once (`96835619`). | 5% fewer allocated bytes. With the two changes above, loaded: 7% for a pushed page and 8% for `newest`. |
| An attempt fits a stack of 8 KiB again, and grows it before it has frames (`1da32c9a`). With `peers` its frames had reached 7.1 KB, so every read doubled its stack to 16 KiB. | Stack growth had been 5% of the profile of a node with four cores and `peers`. The frames now take 5.9 KB. |
| A stopped timer no longer refers to its read (`226ea55f`). | The first change had introduced this: the runtime keeps a stopped timer until it is due, and so kept all rows of the page. The benchmark showed it as a scan that held only 0.2 MB more than the idle node. |
| A date is computed without `time.Date` (`a4b393cc`). | Loaded: about 50 of 540 ns a row in `BenchmarkScan/time`. |
| The ids of a reply are copied once, and its matches share them. | A scan allocates 3.4 MB instead of 4.0. |
| A source behind a gateway is polled too (`c9757f9f`), and leases 4 KiB instead of 24 if its site has a request already (`39366eb6`). | A first page over 1,000 such sources starts 1,000 fewer goroutines, and leases 20 MB less. The CPU time was not measured. |
| A page stops at the first list of values that spells its terms, and skips the sources that have just had no list (`0435fe37`). | Four passes over 1,000 gateway sources had been a quarter of a node's profile. The test counts 0 or 1 calls. |
| The default warm connections share a budget of 2,048, an idle pool has no goroutine, and a node returns the garbage of its start (`5e355689`). | An idle node with 1,000 direct sources, loaded, one run: 282 to 143 MB resident, and 10,179 to 2,013 descriptors. |

## Not kept

| Tried | Result |
| --- | --- |
| Huge pages for the whole heap, since single pointer loads showed in the profile | Loaded: 2% for a pushed page and for `newest`, which is within the noise. |
| Profile-guided optimization, again | Loaded: 6% worse for a pushed page, and 4 to 5% better for `newest` and a scan. |
| Predicting the length of each name from the previous row (`a4b393cc`, removed by `efb4e028`) | The medians of three alternating runs did not separate. |

Two designs were not built. A reader goroutine for each connection, as the floor has, would only move the remaining stack from the page to the
connection, and would need a second, asynchronous form of every wrapper of a connector. One timer for a page would fire two to four times while its
sources answer, whereas the timer of a read normally never fires.

## What stands in the way

Percent of one profile of pushed pages, loaded, after the first three changes:

| Work | Share |
| --- | --- |
| the kernel, which is about 0.9 floors by itself | 29 |
| allocation and garbage collection, wherever they occur | 14 |
| parsing and copying rows | 9 |
| opening and sealing the token | 7 |
| the iterators | 6 |
| goroutine scheduling | 3 |

No function of the product has 2%. A walk along five contexts that had been idle for a round trip took 2 µs, so the likely cost is that each of
about 100 small objects of a request is cold when its reply arrives. Those belong to the iterator, the scheduler, the HTTP client and the stream in
similar parts. Reaching 1.9 floors would take more than half of all time outside the kernel, and so one flat structure for a source across those layers.

A scan spends 29% on parsing, 27% on matching and 9% in the kernel. It reads half as many rows again as the floor, so that it ends in one round trip.

## Unread sources

A resume among 1,000 sources allocated 1.1 KB for each source that it does not read, and 2 KB in a time order. The previous token now shares the plan's sources instead of copying them,
the row list reuses one array, the horizon keeps only the rows that can reach it, and a state has less padding. These are three runs of `BenchmarkResumeOfManySources` with 1,000 sources in memory, quiet.

| Order | Before, KB | After | Before, ms | After |
| --- | --- | --- | --- | --- |
| `interleave` | 1,107 | 1,052 | 1.06; 1.11; 0.94 | 1.11; 1.07; 1.04 |
| `newest` | 2,480 | 1,696 | 2.85; 3.12; 2.99 | 3.21; 2.72; 2.62 |

With 100 sources they allocate 198 and 596 KB. So the times did not separate, and about 1 KB remains: the plan (312 bytes), two states and the merge's input. Sparse forms of those arrays would change
the merge and the token codec throughout, and the bounds of all sources would still be decoded once and encoded twice for each page of a time order.

## Exports

The export of `workloads/export.yaml` already delivered 250,000 rows/s. The figure of 52,000 belongs to the `demo` federation. A log of the merge's waits
showed four causes. These are rows/s, loaded, in one run each; each row includes those above it.

| Change | Interleave | `newest` |
| --- | --- | --- |
| before | 46,000 | not measured |
| An inexact filter is read without projection. Five of six rows matched, so they were fetched twice, in two round trips. | 97,000 | not measured |
| An empty batch no longer ends the read-ahead. | 100,000 to 104,000 | 6,000 |
| The memory follows each source's consumption. A few dense sources had replies of 90 KB like the sparse ones, and the low delivery rate then kept the lease small. | 103,000 | 31,000 |
| A source is asked for up to four replies that fit its part. | 137,000 | 102,000 |

Weighting by consumption first cost the equal sources 9% (264,000 to 240,000), because a checkpoint falls anywhere in a round of turns. Differences below 30% are now
ignored, and they deliver 252,000 to 257,000. `three-exports` is unchanged. Over the `random` federation, `newest` stayed at 11,000 rows/s, behind a dense source with replies of 20 rows.
[The memory of exports](export-memory.md#sources-with-small-pages) has the later work on both.
