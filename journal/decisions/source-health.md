# Source health

## The problem

A wrong password or a dead server showed only when someone searched. A probe from every node would fix that, but 200 nodes
that probe every 15 s send 13 requests a second, which is more than the whole quota of many sources.

## Options

| Design | Probes in 10 minutes, 200 nodes | Why not |
| --- | --- | --- |
| Every node probes | 8,000 (computed) | It grows with the fleet. |
| A probe for each request to the endpoint | depends on the users | An alert needs the metric when nobody asks. Not built. |
| The owner probes and broadcasts | 40 (computed) | A node must know that it is the owner, which needs a failure detector of its own. Not built. |
| Every node polls the owner, and whoever is polled probes | 40 | Chosen |

A poll is routed like any request, so failover needs no new code, and "the node that watches the source" is simply a node
that was polled in the last 15 s. The cost lies inside the fleet: 200 nodes and 60 sources exchange 2,400 small messages a
second (computed), 40 for each source.

`TestProbeCountDoesNotGrowWithNodeCount` counts the probes of 10 minutes on a fake clock: 40 for one node, 40 for 200
pollers, 40 for 20 nodes with `fleet_size` and no peers, and 3 under a quota of 0.1 requests a second. With one search
request every 10 s there is no probe at all.

With real processes and one mock source, 1 peer and 40 peers each sent 4 probes in a minute. After the source went down, the one
node reported it in 13 s, and all 40 in 17 s (one run each, shared machine).

## Evidence from searches

A success proves health. A failure does not prove the opposite, since an expired cursor or one expensive query fails on a
healthy source. So a failure only ends the pause that successes give the probes, and the probe decides. The evidence comes
from a wrapper around the connector, which needs nothing from the scheduler.

## A wrong password that read `timeout`

On loopback, 4153d1c answered `unreachable` for a wrong PostgreSQL password in all 9 searches that were tried. The pool took
the rejection for a server at its connection limit and dialled again, and the policy retried the read three times. Behind a
round trip of 300 ms those logins took longer than `source_timeout`, and 4153d1c answered `timeout` after 5 s. The same retries made 37 logins in an hour of probes, where 15 were intended.
`source.Error.IsAuthenticationFailure` now ends both kinds of retry. A page keeps its released code, and only the health endpoint
has the new code `authentication_failed`.

## Probes took the owner's connections

With 12 nodes and six folders of one Dovecot account, pages once failed with `rate_limited`, and otherwise the test took 6 to 19 s. A node that
started before the owner probed the sources itself. Its pool then kept those connections, because it stopped keeping idle ones only after it had
once been the owner. Now only the first candidate probes such a source in the first 3 s, and a pool keeps no idle connection until its node is the
owner. 15 runs took 3.0 to 3.7 s. The two changes were not measured apart.
