# Slow and failing connections, hosts and peers

## Problem

The node handled parts that were dead, and not those that half worked. Six scenarios with separate processes on loopback showed it. The
figures before are of 7918d933 on a shared machine, and those after are of 8c3b6679 on an idle one. Each is one run.

| Fault | Before | After |
| --- | --- | --- |
| One of 5 peers runs for 50 ms of each second | The other nodes' median is 1,503 ms, against 326 | 304 ms, with a p99 of 411, from 8 s into the fault |
| A new node loses its packets to a source that a peer reaches | The first page names the source after 5.1 s | It is served in 3.5 s, and the next in 0.1 s |
| One of three replicas behind a TCP balancer answers 503 | 16% of the pages are refused over HTTP/1.1, and 18% over HTTP/2 | none |
| The first host of a `dsn` is silent | On d9fd47e2, all pages but one were refused for 71 s | The first page is served in 4 s |
| A firewall forgets the HTTP/1.1 connections, at a page every 2 s | 8 pages in a row name the source | none |
| An incomplete page on a node that has not read the hanging source | Already repaired: 0.11 s | 0.10 s |

At 10 pages a second on three nodes, forgotten connections refused no page over HTTP/1.1 or PostgreSQL, and the slowest took 3.5 and 4.4 s. With one of three
HTTP/2 replicas hung or 2 s late, 4 and 6 of 1,500 pages took over a second, and the p99 of the last 10 s was 103 ms.

## Choices

`base/outlier` has the score that connections and peers share. A request that was in flight at the last penalty does not count again, since one lost packet
delays every stream of a connection.

**Connections.** Two 5xx replies or three late requests in a row close a connection. A request is late only if a later one was answered promptly, so a source
that slows as a whole keeps its open windows. A budget of one ejection for 20 successes spares a failing server a handshake for each failure. One 5xx is not enough: a
store that fails 1% of its requests would lose a congestion window for each.

**Dead connections.** HTTP/1.1 has no ping, so a silent pool replaces its idle connections on suspicion, once in 10 s. The pools of databases and mail first ping one.
Neither interrupts a request in flight, which may be a slow query. The scheduler instead sends one more hedge at two thirds of the timeout. That hedge also gives a node without
samples its relay. At half of the timeout it would duplicate more slow queries, and come before a new login to the second host.

Rejected without a run:

- `OPTIONS *` as a ping is a request outside `limits`, which some servers log as an attack.
- `TCP_USER_TIMEOUT` sees nothing behind a proxy, which acknowledges the bytes.
- A new connection for every hedge adds one to three round trips to each lost packet.

**Peers.** A node sends an empty request about once a second to each peer that it uses, and ten times as often to a suspect. The latency of reads cannot serve, because
it includes the source's queue. An ejected peer moves to the end of each list of candidates. The voters stay the same, so the leases keep the limits while the nodes disagree
(`TestLimitsHoldWhileNodesDisagreeAboutEjections`). A node also times its own timers and steps down. It would otherwise keep the votes for its own users, and leave its successor one.

**Hosts.** Each gets a third of `source_timeout`. Dialing all at once would prefer a near standby to the primary, and a standby can lack rows.

**Health polls.** Every node polled each source's owner every 5 s, which is 40,000 requests a second for 200 nodes and 1,000 sources. The interval now grows to keep 2,500.
One poll for all sources of an owner would still be 8,000. This was not measured on a fleet.

## Scans while a third of the nodes is paused

Nine nodes read 30 equal sources for 30 walks of a word in 1 row of 500. Three nodes were paused for 6 s, and the clients used the other six. This is `e1adfaf4` in three runs on 12 idle cores, and no page was refused.

| Sources are read | p99 of the first second of the pause, ms | Of the next second | Of the worst other second |
| --- | --- | --- | --- |
| directly, through their owners | 1,161; 1,121; 1,078 | 330; 601; 580 | 403; 352; 353 |
| through five gateways | 398; 432; 410 | 450; 388; 478 | 477; 470; 567 |

Both meet the target of 1,300 ms there. A node asks a gateway itself, so the pause of another node changes nothing. Emulated links have no congestion window, so the first row shows only the detection and the failover.

## What stands in the way

- On real TCP, scans that are read directly missed 1.3 s while a third of the nodes was paused, at 1.95 s, and nothing here changes that. [A cold connection takes four round trips](fleet-runs.md#failover-of-scans-a-second-design),
  which is 1.2 s before the failover. Only a reply that is split over many connections avoids them, and the iterator decides the size of a reply.
- A database pool whose connections are all dead and busy has none to ping and no room to dial, so its requests wait for their timeout.
- A host name with several addresses counts as one host. A host that accepts logins and hangs on queries is not passed over.
- A replica that answers 503 with `Retry-After` still pauses the whole source until its connections are replaced.
- The ejection of peers was not run on separate machines. Nodes that are over 40 ms apart eject each other, unless that would be over a third of them.
