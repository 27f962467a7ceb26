# The profile of a page

## Problem

A page of 33 s reported `source_requests=21` and logged nothing, and a scan of 1,259 files in S3 counted as 6 requests. The
count was that of the calls of a connector, and no layer said where time went.

## Design

A recorder for each source travels in the context, and the layer that queues, connects or sends opens a span in it. It is
always on, because the slow-page log cannot know beforehand which page will be slow.

- **Wall time, not sums.** With 100 parallel requests, summed durations exceed the page's. Each instant counts once: as
  `connect` if a connection is being opened, else as `wait` if a request is in flight, else as `queue`. So a scan that keeps
  its window full is a scan, not a queue.
- **Round trips are derived.** A request's depth is one more than that of the longest chain that had ended when it started.
  No connector has to say what depends on what.
- **An owner returns its totals** with its reply, and they replace the hop.
- **The slowest source is chosen among those that blocked the merge.** By time alone, a hanging source that was only read
  ahead would be named. By blocked time alone, the merge's first source would be: it waits 200 ms for that one, and then only
  100 ms more for the source 300 ms away.
- **The load generator reads `Server-Timing`,** not the body. A profile in the body would break its comparison of bytes, and
  earlier releases reject the member.

## What failed

The first test of a cold connection used an emulated link with a handshake of 6 s and plain HTTP, and the cause read `source`,
over HTTP/1.1 and HTTP/2. The emulation delays the first bytes after the kernel has accepted the connection, so the client
sees a quick connect and a slow reply. The test now uses TLS. Workloads on emulated links without TLS have the same blind spot.

## What it found

- A peer's first hop after it became ready started 80 to 150 ms late (`start_ms`).
- A next page of a rare word in one mailbox took 20 round trips for 2,000 messages, and 40 in `newest`.
