# Stripes against packet loss and slow start

## Problem

A page waits for every site, so at 0.3% loss most pages meet a retransmission. The target is a p99 within 1.3 times the floor, for at most 2.5 times the bytes and no further
source request. A run on real TCP then showed that a clean link has the same problem: a node's connection to a replica is idle between pages, and a reply above 14 KB waits for slow start.

## Decision

`transport/stripe` gets one reply on several HTTP/1.1 connections. The gateway executes the request once, and sends each connection one Reed-Solomon shard of each block.

- **The shape follows the expected size.** A stripe has at most about 8 KB, which fits an initial window. Parity is added only under loss, and only within 2.3 times the estimated bytes.
- **Only one request more than there is parity carries the body.** Otherwise a request of 3 KB on 16 connections would cost more than its reply.
- **The node decides, from timing.** The kernel's counters do not see a loss behind a proxy. A late reply between prompt ones starts parity, and each late stripe extends it. A pause inside a write starts the division.
- **A late connection is replaced,** since the loss has shrunk its window. That is bounded by a quarter of a connection for each reply, and all spare dials by 100 a second and processor.
  A reply never waits for a dial, but takes fewer stripes. The gateway states each node's part of its connections.
- **A probe finds a balancer** that separates the requests with one id. Such an address gets whole replies.
- **A stripe needs the reply's random id and the same credentials.** The reply lives while the request that executes it does, which waits 50 ms for stragglers. Only the hash of the id stays for 10 s, so that a retransmitted request reads no source.

## Measurements

`scripts/compare-redundancy` runs the package on the kernel's TCP with CUBIC and TLS, between two network namespaces. A page asks six sites at 80 to 300 ms, and waits for all.
The figures are from a loaded machine. At 0.3% loss in each direction, the p99 was 3.4 to 4.7 times the floor with whole replies, 2.0 to 3.8 with two copies, and 1.1 to 1.25 with stripes.

## What failed

- With a `Content-Length`, a node reused the connection of the executing request while its handler still waited for the other stripes. If one of those took that connection, the reply stalled for 2 s.
- A gateway closes a connection without a request after 10 s. The spare connections were thus dialed again without end, at 3.3 a second for each node and site. Each now begins with a `HEAD` request.
- The first rule for a loss looked at the replies of all replicas together. The prompt replies of one made the late ones of a frozen one look isolated, and a freeze opened 1,800 connections.
- On a saturated machine, reads pause as in slow start. With 200 nodes on 32 cores, every link opened its 26 connections, and the run failed. With the benchmark starved of CPU, the p99 was 21 times the floor, against 3.4 for whole replies.
  A process now watches the share of all its replies that begin late, and then neither starts stripes nor dials for them. Neither run has been repeated since.

## Open

- A link that is nearly full gets worse during each trial of stripes, until they are suspended.
- Each node learns for itself, and the replies before that are late. A quiet node takes about 50 to 150 requests to a site to see a loss.
- A request above 16 KB gets no stripes, and waits for slow start itself. A reply above about 160 KB does too.
- Behind a balancer that cannot hash the id, there are no stripes. The replicas could forward the requests to one of them.
- The estimate of a reply's size is one for each site, so a mix of scans and pages gets more stripes than it needs.
