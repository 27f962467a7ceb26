# Bounded prefetch

## Problem

One round trip a page means that all of a page's requests are in flight at once. That is 5 requests for a pushed filter,
38 requests and 19 MB for a 1-in-500 filter, and 60 requests for a first page. 5,000 such scans would be 190,000 requests
and 95 GB in transit to a node with 512 MiB. Something must bound this without changing a page, without deadlock, and
without making a cheap page wait behind a scan.

## Design

**The prefetcher decides when, never what.** The merge forecasts the rows that it needs of each source and states them as
demands. One worker for each source runs the same stream steps that the merge would run alone, and has a goroutine only
while it has a request to send. A paused or shed worker sends the same request later, so pressure changes timing only.

**A page is admitted once, with a lease.** The first demands are held back until the merge first waits. Their memory is
estimated from each source's running row size and match gap, and one lease covers them all. Admitting each request by
itself could leave every page holding some replies and waiting for the rest.

**A page that holds memory never waits for more.** A lease grows without blocking. If growth for speculation is refused,
that stream pauses until the merge waits for it. A reply that the merge waits for may overdraw the budget by 10% of
`memory_limit`, and beyond that the page is refused. No cycle of waiters can form.

**Replies are filtered while they stream.** A scan keeps its matches and 32 bytes for each other row, so the 19 MB page
leases about 4 MB, most of it for read buffers. A request that waits for its first byte holds no buffer.

**Two classes.** A page that transfers 2 MiB or more is bulk. The class is bounded by 28% of the limit, so cheap pages find
room, and by 64 MiB a core, so an admitted scan ends long before `source_timeout`. Cheap waiters go first, except that the
bulk class always gets one page. Within a class the caller that holds least goes first, and a full queue refuses the
newest waiter of the caller that asks for most.

**CPU needs its own bound.** The Go scheduler has no priorities, so large replies are parsed behind a semaphore with one
slot fewer than the node has processors.

**Capacity follows measured memory.** After each garbage collection the limiter reads the live heap and stacks, subtracts
its leases, and lowers its capacity so that the total stays at 56% of the limit.

## What each part gained

Single runs on a 32-core machine that other jobs shared, with `memory_limit: 512MiB`.

| Load on one node | Before | Change | After |
| --- | --- | --- | --- |
| 5,000 first pages | 818 MiB to 1.0 GiB; 503 after 3.5 to 6 s | build streams after admission, and bound the queue by count as well as bytes | 472 MiB; 503 after 64 ms (p99 1.2 s) |
| 5,000 walks without think time, 4 cores | 740 pages/s, 537 MiB, collector 42% of CPU | capacity from measured memory (`ee8897f`) | 2,811 pages/s, 427 MiB, collector 35% |
| 5,000 scans, 8 cores | 81 pages/s, 449 MiB | reads of 128 KiB instead of 32 | 106 pages/s, 458 MiB |

`ee8897f` also removed a copy of the state and pooled the token buffers, and the parts were not measured apart. Neither
was the parse semaphore.

## What failed

- **A static capacity.** 45% of the limit for leases looked safe. But the connections of 5,000 clients and those to the
  sources are outside any lease, and they peak exactly when leases do: 19,600 goroutines, 147 MB of stacks and 230 MB of
  heap. That reached the runtime's limit, the collector ran without pause, and the node never recovered.
- **A queue bounded in bytes alone.** A waiter had already built its 60 streams, so the queue was itself the memory problem.
- **Expecting a closed loop to spread evenly.** Behind a random balancer, walks without think time accumulate on whichever
  node is slowest, which makes it slower. With 16 nodes of one core on a saturated machine the median was 323 ms and the
  p99 3.5 s. The limiter keeps such a node alive; only spare capacity, or a balancer that counts open requests, keeps it fast.
