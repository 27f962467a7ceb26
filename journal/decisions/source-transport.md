# Transport to native sources

## Problem
A page makes five or six source requests, may cost 500 µs of CPU, and must end within 20 ms of one round trip. A node
holds thousands of waiting requests, and a new connection costs one to three more round trips.

All figures are from a 32-core AMD EPYC machine that ran other jobs (load average 8 to 57), with emulated links.

## Options
4,000 concurrent requests, 5,000-byte replies, 300 ms, a client process with 2 cores, three alternating runs. The
program, with the fasthttp variant, is in commit 12f14e6.

| client | CPU a request, µs | heap + stack a waiting request, KB | p99, ms |
| --- | --- | --- | --- |
| `http.Transport` | 79, 86, 83 | 28, 33, 31 | 360, 344, 326 |
| fasthttp `HostClient` | 52, 50, 49 | 16, 16, 16 | 304, 304, 306 |
| `httppool`, HTTP/1.1 | 52, 55, 56 | 7.5, 7.5, 7.6 | 322, 322, 308 |
| `httppool`, HTTP/2 (`http.ClientConn`) | 125, 122, 121 | 17, 13, 16 | 429, 439, 431 |

`httppool` was chosen. fasthttp is as cheap and had the better p99 here, which was not investigated. But it takes no
context, so the loser of a hedge cannot be cancelled, and it does not dial ahead of demand. HTTP/2 saturated the two cores.

The aim of 40 µs a request is missed. In a profile of a busy engine the `write` system call, which on loopback
includes the receiver's TCP processing, is about 60% of the pool's time, and `http.ReadResponse` 14%. fasthttp's
header parser could save part of the latter, which did not justify the dependency.

## Design
- The caller's goroutine writes the request and waits in a 64-byte read. Buffers are taken only after that.
- A connection gets a goroutine only while it is idle, to see the server close it.
- The pool's size is the peak demand of the last 30 to 60 s, plus a quarter, plus twice its square root.
- Idle connections are a stack, with new ones at the bottom, so that few of them stay out of slow start after idle.
  The emulator has no congestion window, so this choice is not measured.
- Large replies are parsed under a gate of GOMAXPROCS-1 slots. Its gain alone is not measured.

## What failed
- Connections that were being closed counted as demand, so the pool grew whenever the server closed idle ones.
- A cancelled request was drained only if no byte of its reply had arrived. The replies to a request and its early
  duplicate arrive together, so the loser lost its connection. With a grace of 5 ms for a reply that has started,
  `loss-early-hedging` went from 11,332 and 16,222 new connections in 12 s to 734, and from p99 431 and 448 ms to 410.

## Compression
`BenchmarkParseSearchReply`, decoding and parsing rows of 500 bytes:

| rows | identity | gzip | zstd |
| --- | --- | --- | --- |
| 10 | 3.5 µs, 5.0 KB | 20 µs, 2.1 KB | 18 µs, 2.1 KB |
| 1,000 | 0.32 ms, 495 KB | 3.3 ms, 166 KB | 1.2 ms, 153 KB |

A reply that fits TCP's initial window gains no round trip from compression, so `auto` asks for it only above 12 KiB.
Up to 256 KiB of a compressed reply is received before a decoder is taken, so most decoders never wait on the network.

## Projection
12 sources, 3 walks, `custodian:grace` applied in the engine, no compression, one run of 14 s each:

| link | projection | p50 / p99, ms | requests a page | bytes a page |
| --- | --- | --- | --- | --- |
| no cap | off | 304 / 320 | 9.5 | 1,700,000 |
| no cap | on | 578 / 630 | 18.5 | 218,000 |
| 5 Mbit/s | off | 1,113 / 2,308 | 10.3 | 2,000,000 |
| 5 Mbit/s | on | 627 / 683 | 18.5 | 217,000 |

It pays once a whole reply takes more than one further round trip to transfer, and it doubles the requests, so it is
off by default. A filter on text reads most of the row and is never projected; that case needs the gateway.
