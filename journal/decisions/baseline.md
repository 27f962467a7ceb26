# The baseline

Commit `23be126` is the plain interleave: one match a turn, whole source pages, no window. Its transport and limiter are
those of the commit after it, so it is already pipelined and bounded in memory. Its token format was never released.

```sh
git worktree add ../baseline 23be126 && go build -C ../baseline -o fedsearch ./cmd/fedsearch
fedsearch workload run --binary ../baseline/fedsearch workloads/scan-1000.yaml
```

## Figures

Three alternating runs against `107c4e0` on a 32-core AMD EPYC virtual machine. 60 sources at 80 to 300 ms serve pages of up
to 1,000 rows, and the floor is 300 ms. The pushed filter is `pushed-peak.yaml` with `--walks 12`, a load that the baseline
still serves. The 1-in-500 filter is `scan-1000.yaml`.

| Filter | Build | p99 in ms | Requests a page | Rows a page | Engine CPU a page |
| --- | --- | --- | --- | --- | --- |
| pushed | baseline | 6,488, 6,189, 6,473 | 59 | 59,000 | 188 to 213 ms |
| | `107c4e0` | 303, 303, 303 | 5 | 50 | 2.7 to 3.3 ms, on nearly idle nodes |
| 1 in 500 | baseline | 3,353, 2,829, 3,320 | 75 | 75,000 | 92 to 100 ms |
| | `107c4e0` | 310, 309, 310 | 39 | 39,000 | 35 to 39 ms |

The baseline's pushed sample is only about 16 pages a run, so its p99 is its worst page. With 5,000 walks it serves 6 to 13
pages a second and refuses the rest.

## Why it is slow

With a pushed filter, one row from each of 50 sources takes 50 whole source pages, 25 MB. That is above the 16 MiB that one
page may hold speculatively, so the remaining requests are sent one at a time, as the merge reaches them. Without that bound
the page could take one round trip, but 5,000 of them would hold 125 GB. The latency is thus the rule's cost under bounded
memory; the counts of requests and rows are the rule's alone.

With a 1-in-500 filter, a turn lasts until its match. Some source in 50 has a gap of several source pages, and an opaque
cursor reads those one after another.

An export consumes the whole source pages that it fetches, and there the baseline is as fast as the current rule.
[format-1-figures.md](format-1-figures.md) has its result on the other workloads.
