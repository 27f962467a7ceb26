# Hedging

## Problem
At 1% packet loss about 5% of requests, and a fifth of pages, wait for a retransmission: one more round trip, or
200 ms more than that if the last packet is lost. The targets are a page p99 of 650 ms for 15% more requests, 400 ms
where a source allows early duplicates, and under 1% of hedges without loss.

## Design
- A request is overdue at the median of the last 64 latencies plus the greater of a tenth of it and four
  interquartile ranges, and never before 100 ms. The usual trigger, the 95th percentile, was rejected without a trial:
  it hedges 5% of requests without loss, and with loss it lies among the retransmissions.
- Two hedges are allowed, because both of two attempts are delayed on about 1% of pages.
- A near source waits for its slack. With `early`, a source is duplicated at once if a late hedge would end more than
  a fifth after the page's slowest reply.
- Hedges have a budget of 12% of the calls. A hedge is spurious if the original reply follows within half a median,
  which is too soon for a retransmission. Those have a budget of 0.4%; when it is spent, the delay triples.
- A hedge timer that runs over 10 ms late means that the node is short of CPU, and the hedge is postponed.

The gain of each rule alone was not measured.

## Results
A model on a fake clock (`go test -v -run Modelled ./internal/policy`): 10,000 pages, each on 5 of 60 sources at 80 to
300 ms, with an exponential extra delay.

| loss | mean extra delay | hedging | page p99 | hedges |
| --- | --- | --- | --- | --- |
| 0 | 2 ms | late | 305 ms | 0.03% |
| 0 | 20 ms | late | 377 ms | 0.6% |
| 0 | 150 ms | late | 1,101 ms | 0.8% |
| 1% | 2 ms | off | 772 ms | 0 |
| 1% | 2 ms | late | 603 ms | 5% |
| 1% | 2 ms | early | 331 ms | 71% |

Real processes and emulated links (`fedsearch workload run --duration 12s`), 5,000 walks on 4 nodes, one run each, on a
32-core machine whose load average was up to 57:

| workload | page p99 | source requests a page |
| --- | --- | --- |
| `pushed-think` | 303 ms | 5.00 |
| `loss` | 605 ms | 5.33 |
| `loss-early-hedging` | 410 ms | 8.69 |
| `pushed-peak`, 1,000 walks on one node that was short of CPU | 787 ms | 5.05 |

Early hedging misses its target by 10 ms. The likely bound is the loss of both copies: replies here are five packets,
so that happens to a far source on nearly 1% of pages. `compression: always` would shorten them, and was not tried.
The first runs gave 431 and 448 ms, because losers closed their connections (see source-transport.md).

The second hedge was later removed; see [scheduler.md](scheduler.md).
