# Replicas of a gateway

## Problem

Each replica used the whole `limits` of a source. A frozen replica made the p99 of that second 4.9 times the floor (3.1 to 6.1), against a target of 3.5,
although its detection took only 200 ms. A replica that was slow, refused requests or had lost its path to a source got half of the requests.

## Limits

| Option | Result |
| --- | --- |
| A fleet of the replicas, by `peers` | Kept. One replica owns each source with limits or scarce connections, so the whole limit stays usable, and a limit of 1 holds. It needs two settings, so it cannot be the default. |
| An equal part, by the count that each request of a node states | Kept as the default. It needs no link between the replicas. The part of a replica that is down is unused, and replicas behind one URL are not counted. |
| A fleet from the URLs that the nodes state | Not built. Any client could make a gateway dial an address of its choice at the site, and name itself the owner of a source. Those URLs may also be unreachable from inside. |
| A link key derived from the bearer tokens | Not built. The nodes hold those tokens, and a link would bypass the client certificate. |

A new count reopens the sources with shared limits, as a reload does. That also divides their pools, the limits of partitions and the daily download budget, which a change of the queue alone would miss.

## The freeze

The code had three faults.

- Lateness marked a replica as failed. After a freeze, the survivor has twice its load plus the repeated requests. Over HTTP/1.1 it lacked the connections for
  them, was late by a handshake, and was marked too. With both marked, a node preferred the one that had failed first, and repeated nothing.
- Every 2 s, a user's request tested the frozen replica, and so took 2.7 times the floor. That showed in each later second of the freeze.
- A failed request was repeated within the scheduler's budget of 20, which the requests in flight at a killed replica can exceed. One run had 2 refusals.

Now only silence marks a replica: a reply is late, and the replica has answered no other request meanwhile. Each replica keeps the connections for its load after another has failed.
A failure goes to the next replica without a budget. Probes are copies, whose rows are dropped as they arrive.
[A later entry](slow-start.md#the-storm-of-connections) bounds the probes, and the failover of a request that an overloaded replica has refused.

These runs of `workloads/site-replicas.yaml --timeline` alternated on a loaded machine. The floor is 300 ms.

| Version | p99 in ms: second of the kill | Second of the freeze | The second after it | Refusals |
| --- | --- | --- | --- | --- |
| before | 342, 517 | 1,013, 1,045 | 830, 847 | 0, 2 |
| `f13367a3` | 358, 377 | 775, 772 | 328, 326 | 0, 0 |

The reserve of connections matters only once the pools have shrunk to their load. After 25 s of warm-up, on a loaded machine, the second of the freeze had a p99 of 822 and 862 ms with it, and 983 and 997 ms without it.
In the workload as it is, the two did not differ. The reserve doubles the idle connections over HTTP/1.1, and costs nothing over HTTP/2.

## Slow and failing replicas

A replica has an `outlier.Score`, like a connection or a peer. It does not use `outlier.Detector`, which compares a request with the median of the group: of two replicas, the slow one
sends half of the samples. A reply is compared with the usual duration on another replica instead. The time to the header would not do, since a heartbeat begins every reply within 25 ms.

A failure to reach a source is remembered for each replica and source. If the source is down everywhere, all replicas rank equally, and no further request is repeated.

The first version trusted the mark of silence too much. Under the race detector on a loaded machine, the healthy replica was marked. The node then did not leave one that
answered 502, or that had frozen within a reply, and refused pages. A mark now only orders the replicas, and never forbids one.

## Open

- A source that times out on one replica fails the pages in flight. A second read would double the time until a hanging source is reported.
- A record or an original that is requested from a frozen replica, before a page or a health probe has found the freeze, waits for its timeout.
- With `peers`, a frozen owner delays its sources for a second, as in a fleet of nodes.
