# Stripes against packet loss and slow start

## Problem

A page waits for every site, so at 0.3% loss most pages meet a retransmission. The target is a p99 within 1.3 times the floor, for at most 2.5 times the bytes and no further
source request. A run on real TCP then showed that a clean link has the same problem: a node's connection to a replica is idle between pages, and a reply above 14 KB waits for slow start.

## Decision

This is the first design. [A later entry](slow-start.md) changes when and how a reply is divided, and [a section below](#a-full-link-and-a-quiet-node) when it gets parity.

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

## A full link and a quiet node

Parity made a nearly full link up to five times worse than whole replies, because only a collapse ended a trial. And one of 200 nodes sends a site too few requests to see 0.3% loss soon.

- **A queue stops parity.** Each response states its time in the gateway, and the node subtracts that from the time to the header. If more than 20% of the recent headers are 7 ms above the least such time, the link has no parity.
  Above 30% a lossy link gets whole replies. Random loss delays only a few headers.
- **The gateway states a loss.** It sums the needed retransmissions of all its distant sockets, and marks its responses from about 0.08% on. A node then adds parity at once.

These are three alternating runs of the benchmark of `scripts/compare-redundancy` on an idle machine with 32 cores, of 36 or 42 s each. Each cell has the range of the p99 over the floor.

| Link | Whole | `75e3c777` | `645bfcee` |
| --- | --- | --- | --- |
| busy, clean | | 1.05 | 1.04 to 1.05 |
| busy, 0.3% | 3.06 to 3.99 | 1.10 | 1.08 to 1.09 |
| busy, 1% | | 1.12 to 1.14 | 1.11 to 1.33 |
| busy, 0.3% in bursts of 3 packets | | 1.11 to 1.13 | 1.08 to 1.10 |
| busy, 0.3% in outages of 5 ms | | 1.11 to 1.70 | 1.09 to 2.73 |
| busy, 0.3%, 40 Mbit/s for a payload of 8 | 3.25 to 3.81 | 1.11 to 1.12 | 1.14 to 2.02 |
| busy, 0.3%, 18 Mbit/s | 3.20 to 3.86 | 5.48 to 7.78 | 3.87 to 4.10 |
| busy, 0.3%, 12 Mbit/s | 3.95 to 4.49 | 12.1 to 20.1 | 4.07 to 4.58 |
| quiet, 0.3% | | 1.10 to 1.11 | 1.09 |
| quiet, 0.3%, 1 to 6 KB | | 1.08 to 1.63 | 1.06 to 1.07 |

At 0.3% the wire bytes are 1.9 times those of whole replies, against 1.7 before. A nearly full link is now about as fast as without stripes. That has a price: at 40 Mbit/s, 0.7 to 2.5% of the
pages exceed 1.3 times the floor, against at most 0.1% before. At 18 Mbit/s the median rose from between 1.11 and 1.39 to between 1.45 and 1.60, while whole replies have 1.33 to 1.45.

| Rule | p99 at 12 Mbit/s | At 18 | At 40 |
| --- | --- | --- | --- |
| No test of the queue | 14.8 to 30.9 | 6.8 to 7.3 | 1.10 to 1.11 |
| No parity above 20% at 10 ms, but still divided (`d32871eb`) | 7.9 to 8.0 | 5.4 to 5.8 | 1.10 to 1.11 |
| The same at 5 ms | 7.6 to 8.0 | 4.0 to 4.2 | 1.11 to 1.34 |
| The same above 10% of 64 headers, at 10 ms | 7.4 to 8.2 | 3.9 to 6.1 | 1.11 to 1.62 |
| At 10 ms, and whole above 40% (one run on a loaded machine) | 6.9 | 5.4 | |

So the division alone doubled the p99 of the fullest link, although it adds only an eighth to the bytes.

**The target is missed on real machines.** With 200 nodes and 20 sites at 0.3% loss, the p99 of the interleave was 761 ms before these two changes and 706 with them, or 2.3 times the floor. That of `newest` fell from 1,021 ms to 798.
The sites sent 1.55 times the bytes of a clean run, so only some replies had parity. The hosts withheld 16% of the node machines' CPU time, which probably passed for a queue.

## Losses that the links of a node share

With 6 nodes at 4 pages a second each and 20 sites, 0.3% loss made 35 of 3,492 replies without parity late, and none of 2,719 with it. So the stripes work, and their start was at fault.
One link of such a node has a late reply about twice a minute. On real TCP 56% of the replies had no parity, and 77% on emulated links, which hide the path as a proxy does.

- **The links of a process pool their losses** (`sharedLossMeter`). Once two have had one within 1,000 replies, every distant link adds parity. A link drops it after 300 replies without a loss of its own,
  and [takes it again](../bugs/gateway/parity-stays-on-clean-links.md) only after 10,000 replies of the process without shared losses.
  A late reply counts only if no other ended with it, which excludes a stall of the node, and if its server answers the next one promptly, which excludes a frozen replica.
- **A queue stops parity only on a narrow link.** That is one on which 55% of the headers have waited within the last 10 minutes. Before, 20% sufficed, which a busy host can reach.
  The rule now also applies behind a proxy, to a link with 10 replies a second or more.

These are single alternating runs of 30 s over 400 sources at 20 sites, with 0.3% loss in both directions, on the seeds 101, 102 and 103. A cell has the p99 of a resume over its floor.
The later build also has the other changes of its day. Other work loaded the machine.

| Links and order | `521ee719` | With shared losses |
| --- | --- | --- |
| emulated, interleave | 1.92; 1.91; 2.06 | 1.26; 1.20; 1.30 |
| emulated, `newest` | 2.07; 2.60; 1.87 | 1.72; 1.14; 1.40 |
| real TCP, interleave | 2.00; 2.17; 2.14 | 1.25; 2.66; 1.32 |
| real TCP, `newest` | 2.95; 2.69; 2.76 | 1.58; 2.20; 1.38 |

Seed 101 has 1.24 and 1.62 without any loss, so its sources are slow. The run of seed 102 on real TCP had a load average above 100, and its repetition had 1.18 and 1.06.
On seed 903 the gateways sent 1.8 times the bytes of a clean run, and none of the 6,211 replies of that clean run had parity. Each node opens connections for stripes to every site, and a gateway had up to 221 instead of 150.

These are single runs of 30 s of the benchmark of `scripts/compare-redundancy`, with a busy node at 0.3% loss. Each cell is the p99 over the floor.

| Rule | 12 Mbit/s | 12, behind proxies | 18 | 18, behind proxies |
| --- | --- | --- | --- | --- |
| Whole replies | 4.44 | | 3.09 | |
| Before | 4.01 | 54 | 4.39 | 7.33 |
| No parity while the mean delay is higher with it than without | 6.46 | 62 | 6.45 | 7.30 |
| The same, remembered for two minutes | 5.66 | 54 | 6.13 | 7.32 |
| **A narrow link** | 4.42 | 4.34 | 3.83 | 4.39 |

The comparison failed because whole replies wait for their own congestion window, so they are no baseline. It is in the commit "Pool the losses of a node's links, and compare the queue with and without parity".
At 40 Mbit/s, one run under a load average above 100 had 3.37 with the narrow link and 2.99 before. No gain on busy hosts is shown, and 200 nodes have not been tried.

## Open

- A stall of a node or its host delays headers as a queue does, and stops parity if it affects most of them. The kernel's receive timestamps would exclude some of that, and were not tried.
- Behind a proxy, many quiet nodes can fill a link with parity until a quarter of their replies are late. A busy link with more than about 15 ms of jitter gets no parity.
- Behind a proxy, brief freezes of replicas and nodes pass for losses, as they did before the links pooled them. After 35 freezes in 40 s, clean links had carried up to 2 times their bytes, and parity ended 15 s later.
- A node that has just started has no parity until two of its links have had a loss, which takes some hundred replies.
- After a lasting rise of the round trip, a link counts as slow and has no stripes, since the estimate rises by only 1 ms a second.
- A gateway states one loss for all nodes, so a lossy path to many of them gives the others parity too. Behind a proxy it sees no loss, and each node learns for itself.
- A request above 16 KB gets no stripes, and waits for slow start itself.
- Behind a balancer that cannot hash the id, there are no stripes. The replicas could forward the requests to one of them.
