# Routing by a fixed rule

This replaces the direct path, the load meter and the cross-checks of [source-owners.md](source-owners.md). The runs on 200 and 800
engines are in [fleet-runs.md](fleet-runs.md). Latencies are p99 in ms unless it says otherwise, and each figure is one run.

## Problem

At `4153d1c` a read could pass two policies and start a cross-check. One 503 caused 28 requests, three of them at once against
`max_concurrency: 1`, and a timeout of 1 s took 2.3 s. A restarted or reloaded owner ran beside its successor, at 42 requests/s
against a quota of 20. The test of that quota had been loosened until it allowed 12 times as much.

## Decisions

| Question | Chosen | Considered, and not built |
| --- | --- | --- |
| How does a read try another node? | The other node is only a network path for one attempt. The first node's policy keeps the slot, the timeout and the budget, so one 503 causes 4 requests, one at a time. | Repeating the read under the other node's policy, which is what stacked the timeouts. |
| How does a quota hold while owners change? | A stand-in takes a permit from the first candidate that answers, by the source's name alone. 20.4 requests/s against 20 through a restart, and through a reload. | A handover, which is an election. Declining queued reads once the owner is back, which leaves two owners during a reload. |
| What does the owner send for a row that fails the filter? | Its id, its length and its position fields, already split. | |
| Do identical queued reads share a reply? | No longer. It crossed callers and classes. | |
| How do releases mix? | The link protocol has a new version, so old and new nodes pass over each other. | Speaking both versions. |

The code did not become much smaller. Without tests, `fleet` went from 2,772 lines to about 2,700, and `httppool` from 2,075 to
2,350. The removed mechanisms gave way to permits, the relay, the profile, health and the detection of dead connections.

## The small cluster

12 sources on 6 virtual machines at 80 to 300 ms, CUBIC, MTU 1,500, HTTP/2, gzip, and 1,000 walks, which gives each source the load of
the full fleet. The engines were 200 processes on 40 machines of 2 cores, or 36 on 18. Traffic runs through tunnels on the machines'
own cores, and processors differ by up to a factor of two. A run has about 90 scans, so their p99 is the slowest.

### Without think time, the sources' processors are the limit

An earlier trial of this rule had 1,173 at 15,000 pages/s. The guesses were new connections, and two replies in one initial window.

| The trial, without think time | Pages/s | p99 | Source machines busy, median / most | Connections at a source |
| --- | --- | --- | --- | --- |
| pools of 2 to 4 | 3,153 | 424 | 72% / 81% | 840 |
| without scans | 3,384 | 360 | 70% / 81% | 824 |
| without scans or compression | 3,329 | 473 | 62% / 68% | 824 |
| pools of 1 | 3,130 | 481 | 73% / 79% | 259 |
| pools of 2 to 4, 1,500 walks | 4,269 | 620 | 86% / 93% | 868 |
| pools of 1, 1,500 walks | 4,266 | 576 | 85% / 88% | 266 |

Neither guess explains much: the run that opened 1,301 connections was faster than the one that opened 49. The tail follows the load
of the source machines, of which the tunnel is two fifths, while the engines' machines were 30 to 44% busy. The figure of 1,173 did not
recur, so one slow source machine is its likely cause and not a proven one. With think time, fixed pools of 2 gave 322 and pools of 1 gave
321. So pools no longer grow to find an idle connection. They keep 2, which leaves a hedge another.

### Rows of 8 KB

| Rule | Pushed; newest |
| --- | --- |
| direct below 32 KiB, else the first owner (200 engines) | 2,885; 5,793, and three of four load machines did not finish |
| pages shared by the owner and its two standbys (36 engines) | 611; 340 |
| and direct only below 14 KiB (kept) | 336; 348 |

In the first run one machine owned two sources, and their rows, about 16 MB/s, saturated its tunnel. In the second, the slow pages'
profiles showed replies of two rows that compressed to 12 to 20 KB. Sharing then cost scans: their short reads found a standby's windows
closed, which gave 525 in two of three full runs. A filtered read now stays with the first owner.

### Loss of 0.3%

Scans collapsed. The first guess was the scheduler's window, but without it they took 1,285 / 3,864 (p50 / p99), no better than with it.
The cause was the pool: a connection that had carried one reply without a loss got up to 16 at once.

| Pool | Scans, p50 / p99 |
| --- | --- |
| sharing an open window costs the square root of its load; up to 40 connections | 8,045 / not served |
| plus the slowness that such windows have really shown; up to 128 | 1,313 / 3,316 |
| the same, up to 64, with loss from the start (kept) | 1,226 / 2,805 |

The two changes were not measured apart.

## A fixed silence timeout failed

On a machine with a load average of 86 on 32 cores, 160 ms of silence sent 6,419 of 80,585 forwarded reads to the next owner, and
`scan-100-opaque` took 657 / 1,686. A node now gets three times its last late answer on top, up to 1 s: no failover, and 498 / 859.

## Hand-written parts, side by side

`pushed-peak` with 1,200 walks on 2 saturated nodes of 2 cores, one 8-core virtual machine, three alternating runs. The variant on
net/http is commit `cf154d7`.

| CPU time of a page, µs | `httppool` | net/http |
| --- | --- | --- |
| HTTP/1.1 | 1,522; 1,732; 1,599 | 2,440; 2,254; 2,664 |
| HTTP/2 | 1,471; 1,693; 1,737 | 2,065; 2,130; 2,065, with 5 to 98 refused pages |

`BenchmarkRequestCodec`, on a shared machine: `structcodec` takes 5.6 to 6.0 µs for a request, and gob 151 to 172. A gob stream for each link
takes 7.5, but must decode every request in order, those of other releases too. Both hand-written parts stay.
