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
A busy node sends 60 pages a second, and each of the quiet ones 3. Replies have 3 to 30 KB unless stated. Two copies are the shape with one data stripe and one of parity,
with the same detection and replacement. The measurement begins once each node has sent at least 250 pages.

These are single runs of 400 to 3,700 pages on a loaded machine. Each cell has the p99 over the floor, and in parentheses the wire bytes in both directions over those of whole replies.

| Link | Whole | Two copies | Stripes |
| --- | --- | --- | --- |
| busy, clean | 1.07 | 1.06 (1.0) | 1.12 (1.1) |
| busy, 0.3% | 4.24 | 2.06 (2.1) | 1.28 (1.7) |
| busy, 1% | 50 | 2.05 (2.1) | 1.12 (1.8) |
| busy, 0.3% in bursts of 3 packets | 3.25 | 2.04 (1.9) | 1.11 (1.7) |
| busy, 0.3% in outages of 5 ms | 2.95 | 3.29 (1.8) | 1.15 (1.6) |
| busy, 0.3%, 40 Mbit/s for a payload of 8 | 3.45 | 2.09 (2.1) | 1.14 (1.7) |
| busy, 0.3%, 12 Mbit/s for a payload of 8 | 4.59 | 27 (1.2) | 23 (1.1) |
| quiet, clean | 2.07 | 2.07 (1.5) | 1.09 (1.1) |
| quiet, 0.3% | 3.77 | 2.15 (1.9) | 1.20 (1.7) |
| quiet, clean, 1 to 6 KB | 1.07 | 1.06 (1.0) | 1.05 (1.0) |
| quiet, 0.3%, 1 to 6 KB | 2.45 | 1.07 (2.0) | 1.32 (1.9) |
| quiet, clean, 40 to 100 KB | 4.02 | 4.02 (1.0) | 1.09 (1.1) |
| quiet, 0.3%, 40 to 100 KB | 8.04 | 6.04 (1.5) | 1.16 (1.5) |

At a load average of 250, stripes had 2.58 in bursts, 2.09 in outages and 3.28 at 40 Mbit/s.

Stripes are kept. Two copies meet the target only for replies that fit one window, and remain as the shape for the smallest replies and as a design of the script.
A request took at most 1.001 executions. Stripes take two to three times the CPU of the transport.

The stripes of a reply leave up to 4 ms apart. Without that, in `4ee5e424`, an outage of 5 ms took all of them, and 3.5% of the pages were above 1.3 times the floor, against 1.0% with it. The median rose from 1.03 to 1.07.

With real nodes and gateways on emulated links, `workloads/site-replicas.yaml --loss 0.3 --set faults=[] --warm-up 8s` had a p99 of 1.07 and 1.14 times the floor on a loaded machine, for 1.7 times the bytes from the gateways and
7.0 source requests a page, against 7.2 without loss. Earlier versions had 1.29 and 2.02, and at a load average of 155 stripes were suspended, with 5.46.

## What failed

- With a `Content-Length`, a node reused the connection of the executing request while its handler still waited for the other stripes. If one of those took that connection, the reply stalled for 2 s.
- A gateway closes a connection without a request after 10 s. The spare connections were thus dialed again without end, at 3.3 a second for each node and site. Each now begins with a `HEAD` request.
- The first rule for a loss looked at the replies of all replicas together. The prompt replies of one made the late ones of a frozen one look isolated, and a freeze opened 1,800 connections.
- On a saturated machine, reads pause as in slow start. With 200 nodes on 32 cores, every link opened its 26 connections, and the run failed. With the benchmark starved of CPU, the p99 was 21 times the floor, against 3.4 for whole replies.
  A process now watches the share of all its replies that begin late, and then neither starts stripes nor dials for them. Neither run has been repeated since.
- On 200 nodes, one slow site of 20 received about 3,000 new connections a second, and 1.4% of the pages were refused. Each link now has such a share too, which also stops the spare connections and delays the failovers between replicas. That run has not been repeated either.

## Open

- A lossy link that is nearly full gets far worse from each trial of stripes. The pause between trials grows from 5 s to 10 minutes, but nothing detects the lack of bandwidth beforehand.
- After a lasting rise of the round trip, a link counts as slow and has no stripes, since the estimate rises by only 1 ms a second.
- Each node learns for itself, and the replies before that are late. A quiet node takes about 50 to 150 requests to a site to see a loss.
- A request above 16 KB gets no stripes, and waits for slow start itself. A reply above about 160 KB does too.
- Behind a balancer that cannot hash the id, there are no stripes. The replicas could forward the requests to one of them.
- The estimate of a reply's size is one for each site, so a mix of scans and pages gets more stripes than it needs.
