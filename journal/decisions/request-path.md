# The request path of a node

## Problem

A page may cost 500 µs of CPU. Everything around the engine (decoding, authentication, logging, metrics) was given
30 µs of that. All figures are from a 32-core AMD EPYC machine that ran other jobs at the same time, so differences
of under 15% need the alternating runs shown here to mean anything.

## Decoding the request

`go test ./internal/server -run - -bench .`, with a token of 2,000 characters, three runs:

| option | µs |
| --- | --- |
| `encoding/json` | 21.3, 23.0, 24.2 |
| a member loop over the row scanner, with `encoding/json` only for small values | 4.7, 5.1, 5.2 |

`encoding/json` alone would have taken three quarters of the budget. It also accepts duplicate members and names in
any letter case. The member loop was kept, and a fuzz test compares it with `encoding/json`.

## The whole handler

The same benchmark with an engine that returns an empty page, and with logs written to `io.Discard`:

| configuration | µs |
| --- | --- |
| default | 8.9, 10.4, 10.9 |
| a log line for every request | 11.7, 15.2, 16.0 |
| audit log | 10.4, 14.0, 18.1 |

A real log adds a system call to each line, and blocks the request when its reader is slow. So served pages are
logged only at `debug`, and refusals at most 50 times a second.

Verifying an ES256 bearer token took 139 µs (`go test ./internal/auth -run - -bench .`, one run). Remembering the
result under the token's SHA-256 until it expires brought that to 0.9 µs.

## One system call for a page: not adopted

The handler writes a page with one call, but `net/http` sends its first 4 KiB and the rest separately. A throwaway
server with a connection wrapper that joined the two in one `writev` was measured on 29 KB responses over loopback:

| option | µs of server CPU a response |
| --- | --- |
| two writes | 75, 82, 88 |
| one `writev` | 87, 76, 76 |

The guess was a gain of 10 to 15 µs. The runs do not separate, so the wrapper was not added.

## Response compression: off by default

gzip at its fastest level turned a simulated page of 30,834 bytes into 12,867, in 116, 121 and 138 µs. That is a
quarter of the page's budget, to save 18 KB on a link that is usually local. `compress_responses` turns it on.

## The garbage collector

`workloads/pushed-peak.yaml` with 600 walks on one node with 4 cores and `memory_limit: 512MiB`, alternating:

| option | µs of engine CPU a page | peak resident MiB |
| --- | --- | --- |
| `GOGC=100` under the same memory limit | 1,420, 1,403, 1,371 | 234, 230, 215 |
| collect only near the limit | 1,185, 1,238, 1,214 | 410, 418, 411 |

Collecting only near the limit saves 13% of the CPU, and uses memory that the operator has already set aside. Its
cost is that resident memory no longer shows the load; `fedsearch_limiter_used_bytes` does.

`debug_listen` serves the profiles for this kind of work. It is off by default because it has no authentication.

## What a waiting page holds

`pushed-peak` refused 2% of its pages, and `pushed` had a p99 of 381 ms where `474762e` has 304. "Quiet" below means a 32-core virtual machine
that ran nothing else, with 3 s of warm-up and 5 s of measurement. Other runs had 8 cores of a shared machine.

| Change | Gain by itself |
| --- | --- |
| An attempt's frames fit a stack of 8 KB. Copies of the request and the result in the fleet's layers had taken 3.6 KB. | Stack growth fell from 3 to 5% of a pushed page's profile to 0.2%. The margin is under 1 KB, so TLS or a decoder probably still doubles the stack. |
| A request is leased at 24 KiB, not 12. | `overload-first-pages` with 1,000 walks, one run: 25.5 to 15.4 ms of CPU a page, 45 to 23 collections, 487 to 452 MiB. |
| One timer checks a peer for all its calls. Each call had a ticker of 40 ms. | `scan-100-offsets`, 12 walks, quiet, one pair: 141 to 126 ms a page. The pair also differs in a raw `recvfrom` for idle connections, one split of the query for equal sources, and part of the smaller frames. |
| A pool's headroom includes half of the growth of its peak. | Not measured alone. With twice the old headroom, the p99 of seconds 2 to 4 was 411, 315 and 326 ms against 607, 534 and 434; a second pair did not separate. |
| `KeepWarm` dials at once. The whole pool had waited for the periodic pass, which came after readiness. | First second of `pushed-think`, one run with all the changes: 455 to 340 ms over HTTP/2, and 540 to 441 over HTTP/1.1. With 64 warm connections and no wait for row sizes the latter is 362; without the wait alone it is 495. |

So the late pages of `pushed` waited for handshakes. Quiet, seeds 701 to 703, at `d1bf0d3`:

| Workload | Release | p99 of the release, ms | p99 now | CPU of the release, ms | CPU now |
| --- | --- | --- | --- | --- | --- |
| `pushed` | `474762e` | 303; 303; 303 | 304; 304; 303, and before 434; 307; 366 | 1.59; 1.66; 1.58 | 1.93; 2.00; 1.92, and before 2.23; 2.29; 2.18 |
| `fixed-pages` | `474762e` | 303; 303; 303 | 304; 304; 304 | 1.92; 2.05; 1.81 | 3.19; 3.44; 3.01 |
| `hot-query` | `474762e` | 280; 210; 297 | 288; 216; 305 | 0.77; 0.77; 0.78 | 1.03; 1.03; 1.03 |
| `pushed-peak` | `4153d1c` | 2,002; 1,843; 1,147 | 1,879 with 302 refusals; 755 refusals; 1,488 | 1.49; 1.36; 1.32 | 1.27; 1.35; 1.21 |

`pushed-peak` saturates the machine and routes at random, so the surplus walks collect on the slowest node. With 2,000 walks, a node collects
garbage every 300 ms and a page costs 2.0 ms, which keeps it the slowest. Alone under that load it serves 1,969 pages/s and `4153d1c` 1,520, and both refuse.
Lowering the live share of memory from 56 to 46% cut that cost to 1.8 ms but refused more, and a queue twice as long did not end the refusals.

Without the in-place state, one node of 512 MiB under 1,300 walks admitted 1,040 to 1,140 pushed pages in the five samples in which it queued others.

### Not kept

| Tried | Result |
| --- | --- |
| The interleave advances the decoded state in place (`753addf`, which `d1bf0d3` includes) | 164 against 189 KB allocated and 22 KB less held a page, with no measurable gain in CPU. The row list read the changed state, which a test caught. The merge stays pure. |
| The attempt runs on its caller's goroutine | 3% less CPU for a pushed page, and none for a scan. A timeout or a hedge would wait for the connector to notice its cancellation, and a probe could not outlive its caller. |
| `MADV_HUGEPAGE` on three quarters of the heap | Quiet: 5 to 11% less CPU in `pushed-peak`, and 2 to 5% in scans. The kernel can refill memory that the runtime has released, so `memory_limit` would no longer bound the node. |
| Profile-guided optimization | No gain in three runs. |
| A shorter path for strings in `record`, and dates without `time.Date` | 7 and 11 ns a row, about 1% of a scan's page together. A page of `scan-1000` still takes 57 ms, against 39 in `474762e`. |
