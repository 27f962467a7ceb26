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
