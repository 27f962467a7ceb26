# A load generator that does not distort the p99

## The problem
The peak workload is 17,000 pages of 25 KB a second with a p99 target only 45 ms above the floor, and every row must be
checked. A generator that is itself late by 50 ms would decide the result.

To see the generator alone, it ran 5,000 walks on `GOMAXPROCS=6` against a throwaway server that returned precomputed,
correct pages after 290 ms. The 32-core machine had other load, so the tails are noisy: at a fifth of the rate the p99 was
still 303 ms.

| version | CPU a page | p99 of each run (290 ms is ideal) |
| --- | --- | --- |
| `gjson` for the whole body, `http.Transport`, `GOGC=400` | 305 µs | 346, 354 |
| rows split at their delimiters | 215 µs | 326, 368, 387, 344, 337 |
| also a transport without goroutines, and collections only near 2 GiB | 190 µs | 315, 304, 324 |
| the same on `GOMAXPROCS=12` | 207 µs | 299 |

- Validating and scanning JSON was 45% of the first profile, and the oracle only 13%. Validation is redundant for rows:
  their bytes must equal generated JSON anyway.
- Less CPU did not fix the tail. `gctrace` showed a mark phase of 50 to 80 ms every 2 s, with 15,000 goroutines, two thirds
  of them `http.Transport`'s. Afterwards a mark took 30 to 50 ms and came less than half as often. The transport and the
  collector setting were measured only together.

## The oracle
It does not merge. A second implementation of the turn rule would have to change with every tuning of the engine, and
could not check an older build. It keeps one position for each source and accepts any interleave; that the order is
independent of the page size is checked between walks, by a running digest. Rows repeat their attributes every 32,000, so
one period without a match proves that there is none up to the next time bound, and the end of a 100-million-row source is
checked without scanning it.

## Deep starts changed what was measured
A seek with exports and pages of 1,000 left tokens that pointed into the middle of large source replies. The first round
after it fetched those rows again, and a walk with think time never gets past that round in a short run: `pushed-think`
showed 62.8 source rows a page. With the last 24 pages of a seek at the walk's own page size it shows 50.0.

A wrong guess: the engines' peak of 410 MiB in that run looked like a remnant of the seek, but after a restart it was
404 MiB. The restart stays, since a seek with the links off also feeds the engines latencies that the run will not see.
