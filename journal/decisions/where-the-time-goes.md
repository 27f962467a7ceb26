# Where the time goes

[The fourth table](#the-fourth-table) is the latest.

The question: with 200 nodes, 60 sources at 80 to 300 ms and 5,000 walks, how far is a cold resume from one round trip, and what fills the
difference? One machine cannot answer it. Its emulated links have no congestion window, and 200 processes on 32 cores wait for each other.

The same question holds for 1,000 sources at 20 sites, whose gateways each keep connections to 200 nodes. And does the p99 hold under more load,
with scans, at 0.3% loss, while replicas freeze, and when a third of the nodes dies at peak? The smallest fleet that answers this has a machine
for each node and each site, and enough load machines to receive the pages.

## Set-up

A request for 240 machines was not granted, so the 200 nodes were processes with `GOMAXPROCS=2`, five on each of 40 machines of 4 cores. Each of 20
sites had a machine of 6 cores, 80, 135, 190, 245 or 300 ms away. The load came from 16 machines of 2 cores. The network had CUBIC and an MTU of 1,500, and no TLS.
The machines are virtual, and their traffic runs through tunnels on their own cores. Their hosts withheld 5% of a node machine's CPU time on average,
and 40 to 59% of the worst machine's. Each run started fresh nodes and gateways, warmed up for 10 s, and checked every row.

| Federation | Sources | Read |
| --- | --- | --- |
| equal | 60 of the preset `uniform`, with HTTP/2 and gzip, which cannot search their text | directly, with `peers` |
| uneven | 60 of the preset `random`, seed 901 | directly, with `peers` |
| sites | 1,000 of the preset `random`, seed 903, which cannot search their text | through two gateways at each site |

The main job is 5,000 walks over all sources, from page 5 on, with a pushed filter, pages of 50 and pauses of 2 to 10 s: about 780 resumes a second.
Each goes to a random node. 4,000 walks use the interleave and 1,000 `newest`; on the equal sources there are 4,350, 500 and 150 scans.

**The limit** is one round trip to the slowest source with rows left, plus its service time: 300 ms, or 309 on the uneven sources. The hardware adds under 1 ms. A page is
27 KB, which takes 0.2 ms at 1 Gbit/s, and 780 pages a second leave 200 ms of a node machine's core for each.

## The first table

This is `a7e111fe`, in one run of 20 s each. Times are in ms, and U is a percentile that falls on an unserved page.

| Federation and order | Limit | 50% | 90% | 99% | Last | Unserved |
| --- | --- | --- | --- | --- | --- | --- |
| equal, interleave | 300 | 307 | 314 | 334 | 466 | 0 |
| equal, `newest` | 300 | 312 | 322 | 352 | 456 | 0 |
| equal, scans for 1 row in 500 | 300 | 335 | 358 | 442 | 938 | 0 |
| uneven, interleave | 309 | 321 | 534 | 771 | 1,650 | 0 |
| uneven, `newest` | 309 | 394 | 627 | 926 | 1,526 | 0 |
| sites, interleave | 309 | 515 | U | U | U | 19% |
| sites, `newest` | 309 | 628 | U | U | U | 15% |
| sites, an eighth of the walks, interleave | 309 | 330 | 633 | 648 | 1,051 | 0 |
| sites, an eighth of the walks, `newest` | 309 | 625 | 939 | 1,032 | 1,255 | 0 |

The eighth was an accident: 14 of the 16 load generators reached their start pages too late.

The next table has the mean parts of a served resume, from the node's `Server-Timing` and the client's clock. *Sending* is the time between the client and the node's
handler. *Computing* is the node's time while it waited for no source. *Queue* includes handshakes. *Waiting* is for the sources' replies, so it includes their
transfer. Pages are ranked by their latency over their own floor.

| Federation and order | Pages | Sending | Computing | Queue | Waiting | Several requests in sequence |
| --- | --- | --- | --- | --- | --- | --- |
| equal, interleave | fastest 90% | 5.6 | 0.7 | 0 | 293 | 0% |
| | slowest 1% | 28 | 2.0 | 0 | 324 | 1% |
| uneven, interleave | fastest 90% | 7.4 | 1.2 | 12 | 327 | 6% |
| | slowest 1% | 12 | 1.4 | 28 | 910 | 11% |
| uneven, `newest` | fastest 90% | 9.1 | 1.6 | 1.7 | 408 | 6% |
| | slowest 1% | 13 | 2.0 | 38 | 821 | 0% |
| sites, interleave | fastest 90% | 11 | 8.8 | 0 | 394 | 0% |
| | slowest 1% | 35 | 18 | 0 | 1,516 | 0% |
| sites, `newest` | fastest 90% | 11 | 12 | 0 | 527 | 0% |
| | slowest 1% | 10 | 17 | 0 | 6,436 | 0% |

The machines' own counters give these shares of their CPU time, as the mean and the busiest machine, in percent. *Network* is all busy time outside fedsearch's
processes, mostly the tunnels. The wait for disks was 0.0% everywhere.

| Federation | Nodes: fedsearch | Network | Sites: gateways | Sources | Network |
| --- | --- | --- | --- | --- | --- |
| equal | 13 / 20 | 6 / 10 | | 11 / 16 | 5 / 9 |
| uneven | 13 / 20 | 10 / 21 | | 6 / 19 | 4 / 8 |
| sites | 20 / 26 | 8 / 10 | 15 / 22 | 13 / 35 | 3 / 15 |

### Why the last were last

The machines mostly waited. On the uneven sources and at the sites no node had more than 2% of the late pages, so no slow node explains them.

- **Replies of more than 14 KB.** The late pages cluster at two and three times the limit, although 89% or more of the slowest 1% needed one request in sequence. That is the
  pattern of slow start: a connection that was idle sends 10 packets in its first round trip. A site's reply had about 80 KB, and a node uses each connection to a
  gateway once in many seconds. Among the direct sources, those that were most often the slowest have rows of 8 KB, or replies of 20 rows. Emulated links hide this: a tenth of the
  fleet on one machine had a p99 of 1.13 times the limit through gateways.
- **One saturated source.** A source at the sites sends only whole replies of 200 rows of 8 KB, and compressed them on the 2 cores that it was allowed. The interleave's window puts all its
  pages on about 100 of the 1,000 sources, and that one used up its cores. Pages then waited for more than the client's 8 s, although `source_timeout` is 4 s, and each walk that reached
  the source stayed there. So the rows for the sites measure an overloaded source, and not the main job.
- **The hosts.** On the equal sources, the slowest 1% lost 22 ms more in sending and 31 ms more in waiting, and one node served 15% of the late pages. That fits the CPU time that hosts withheld.

### At the limits

| Case | Result |
| --- | --- |
| equal, an open loop from 1,000 to 41,000 pages/s | The p99 is 326 to 419 ms up to 15,000 pages/s, and 619 and 529 ms at 19,000 and 23,000. At 29,000 the way to the load machines saturates: the slowest 1% spend 3.4 s in sending. The nodes refused 124 pages. |
| equal, walks without pauses, 14,500 pages/s; 70 of the 200 nodes killed | The p99 of each 2 s was 482 to 837 ms before, and 581 to 922 after, but U in the last. The survivors refused 0.4% of the pages, with machines 60% busy. Scans took up to 2.1 s, before and after. |
| sites, an open loop from 1,000 to 21,000 pages/s | 3,100 pages/s were served at 4,000 offered, and 900 to 1,250 from 8,000 to 18,000. Served pages took 5.3 s at the median. The machines were 75% busy. |
| sites, walks without pauses | The served pages fell from 2,200 a second to 170 before any node was killed, as the walks gathered at the saturated source. |
| sites, with 150 scans | 94% of the scans had no answer within 8 s. |
| sites, one replica of every site frozen for 8 s | The median rose from 345 to 655 ms, and the p99 of the served pages to 1.1 s. The saturated source hides any refusal. |
| uneven, 0.3% loss from the sites | The median was 398 ms and the p99 4.1 s in the interleave, and 618 ms and U in `newest`. Half of the load generators gave up before the measurement, on pages that took over 8 s. |
| sites, 0.3% loss | The p99 of the served pages of the interleave doubled, to 1.5 s. |

No page had a wrong row. The oracle did reject 9,053 replies of the sites' open loop, and every one that it listed is a `token_too_new`. The runs were 4 s apart, so the last retries
reached the nodes of the next run, which had no catalog.

## The second table

Between the tables, gateways began to withhold the rows that a page cannot reach and to send a reply in stripes over several connections, and the health polls were bounded. On a tenth of
the sites with 40 nodes, `4ee5e424` had a p50 and p99 of 330 and 445 ms, and 335 and 449 in `newest`. At 0.3% loss they were 322 and 706, and 324 and 560. With 10 nodes, and with a replica frozen and
one killed during the run, `ff5edbac` had had 324 and 1,130, and 621 and 1,257.

This is `19c98726` on another set of the same machines, in three runs of 15 s. The sources at the sites no longer compress their replies, which had saturated one of them. The hosts withheld
9 to 21% of the node machines' CPU time, against 5% before, and up to 73% of one machine's. So the two tables do not compare builds.
[A separate entry](format-6-figures.md#real-machines) has the 50% and the 99% of each run, those of d9fd47e2, and the runs at the limits.

| Federation and order | Limit | 90% | Last | Unserved |
| --- | --- | --- | --- | --- |
| equal, interleave | 300 | 322; 340; 346 | 402; 2,479; 1,342 | 0 |
| equal, `newest` | 300 | 337; 365; 377 | 393; 3,060; 1,094 | 0 |
| equal, scans | 300 | 391; 1,011; 883 | 434; 3,438; 2,176 | 0 |
| uneven, interleave | 309 | 615; 617; 753 | 1,581; 2,182; 5,408 | 0 |
| uneven, `newest` | 309 | 648; 658; 911 | 1,536; 2,167; 4,422 | 0 |
| sites, interleave | 309 | 4,735; 642; 1,816 | U; 4,012; U | 1.5%; 0; 0.02% |
| sites, `newest` | 309 | 5,720; 817; 2,552 | U; 3,933; U | 1.9%; 0; 0.05% |

These are the parts of a resume of the interleave, in the run with the median p99.

| Federation | Pages | Sending | Computing | Queue | Waiting | Several requests in sequence |
| --- | --- | --- | --- | --- | --- | --- |
| equal | fastest 90% | 9.5 | 0.8 | 0 | 296 | 0% |
| | slowest 1% | 273 | 44 | 0 | 522 | 0% |
| uneven | fastest 90% | 15 | 1.1 | 17 | 334 | 5% |
| | slowest 1% | 204 | 12 | 29 | 1,099 | 28% |
| sites | fastest 90% | 22 | 12 | 0 | 429 | 0% |
| | slowest 1% | 25 | 10 | 0 | 5,992 | 56% |

The node machines were 18 to 25% busy and the site machines 11 to 28%, and none waited for a disk.

On the uneven sources, only 15, 15 and 10 of the 16 load generators reached their start pages in time with d9fd47e2, so it had less load. The nodes were stopped 4.5 s after each measurement, so a
page that began late and took longer counts as unserved. On the equal sources the p99 was worse than that of d9fd47e2 in two of three pairs. The slowest pages there lost 270 to 410 ms outside the node's
handler, which points to the hosts, but a regression is not ruled out.

### What stands in the way

- **A busy site.** In the first and the third run, one site had 81% and 58% of the late pages. It holds the source with replies of 1.6 MB. Its gateways used 3.1 to 3.5 cores, against 0.8 at the median site,
  and its machine accepted 2,800 to 3,700 connections a second, against 90 to 180. In the second run, 47% came from a site whose host withheld 46% of its CPU time. The likely cause is that nodes
  answer a slow site with more stripes, spare connections and failovers. `11be7bbc` stops that, and has not run on these machines.
- **Overload through gateways.** In the open loop, 2,650 pages/s were served at 3,000 offered, and 320 at 9,900. Served pages took up to the client's timeout of 12 s. One valid request of that run
  got `internal_error`. Its node's log was not kept, so the cause is unknown.
- **Large replies from direct sources.** 36 to 42% of the interleave's resumes on the uneven sources are late, and about four in five of those have the cause `source`, not `scan`. Stripes need a gateway.
- **Scans under loss.** Read directly at 0.3% loss, they took 7.1 s at the median, against 1.3 s in [an earlier fleet](fleet-runs.md) whose delays and layout differed. The cause was not isolated.

Killing nodes at the sites' peak, and loss on the uneven sources, were not repeated.

## The questions for the third table

The second table left four questions that one machine cannot answer, since its links have no congestion window and its 200 nodes share 32 cores.

1. What delays the slowest 1% through gateways on real TCP: retransmissions, slow start, dials, queues or one saturated source? A quarter of the fleet can show that.
2. With the guard against connection storms, does the p99 hold at 200 nodes, 20 sites and 1,000 sources? Does it hold at 0.3% loss, while replicas freeze, and when a third of the nodes dies at peak?
3. Does goodput hold under overload?
4. Is the p99 on the equal sources a regression or the noise of the hosts? Both builds run at the same time on the same machines, so that they share the noise.

## A quarter of the fleet

`d1982488` ran on 50 nodes and 250 sources at five sites, on machines like those above, once for each case. This time the nodes' profiles of slow pages, the gateways' metrics and the kernels' TCP counters were kept.

- **The equal sources have no regression.** With both builds at the same time on the same machines, the p50 and p99 were 320 and 503 ms, and 321 and 504 for d9fd47e2. Those hosts withheld 26% of the CPU time.
- **At 200 pages/s the slowest 1% was slow start.** Every retransmission was a needless probe, no slow page had waited for a dial or a queue, and 96% had sent one site request. They took exactly two round trips of a site whose reply was far
  larger than that link's mean, and one source with rows of 10 KB caused 46% of them. Switching `tcp_slow_start_after_idle` off changed nothing, at 554 ms against 560, because no connection ever grew its window.
- **At 780 pages/s one source took its site down.** It sends 1.6 MB for every request, and used only 0.6 of its 2 cores, so the simulator was not the limit. Its gateway refused 19% of the site requests, and nodes repeated them, so the site's small sources took 2 to 3 s.
- **Direct scans under loss waited in the owner's queue,** not for the network. [The scheduler](scheduler.md#slow-connections-on-a-fast-link) took slow connections for a slow link.

The next table follows the p99 of the interleave through the changes that these runs led to. Each cell is one run, on another set of hosts for each column.

| Case | `d1982488` | `69f7df03`: stripes sized by source, shedding by rank | `9fe775d3`: a bound on a source with large replies | `645bfcee`: parity on the gateway's evidence, a steadier throttle |
| --- | --- | --- | --- | --- |
| a quarter, 200 pages/s | 560 | 368 | | |
| a quarter, 780 pages/s | 10,600 | 764 | | |
| a quarter, 0.3% loss | 874 | 647 | | |
| full size, 790 pages/s | | | 432 | |
| full size, 0.3% loss | | | 761 | 706 |
| full size, 1,570 pages/s, 65 nodes killed | | | U, with 21% refused | 700, with none refused |
| full size, pages/s served of 4,000 to 9,900 offered | | | 1,190 to 2,580 | 1,600 to 3,800 |

With `9fe775d3` the overloaded gateway was at its `memory_limit` of 512 MiB, with 7,400 descriptors, and 63 pages named its healthy source with `invalid_response`. That did not recur once an HTTP/2 connection with unread input was no longer taken for dead.
Memory looked like the whole limit, which was a wrong guess. With 2 GiB, `645bfcee` served about as many pages, 2,400 to 4,000 a second, but 2,441 had no answer in 12 s, against 9. The small memory had been bounding the queue of that source.

## The third table

This is `4158fb43` at full size, on machines like those of the first table, in three runs of 15 s. The direct federations alternated with d9fd47e2, whose p99 in the interleave was 2,933, 3,457 and 5,390 ms on the uneven sources, and 408, 367 and 376 on the equal ones.
The limit is counted as above. No page of these runs was unserved, and none had a wrong row. The hosts withheld 7 to 17% of the node machines' CPU time, and up to 66% of one machine's.

| Federation and order | Limit | 50% | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| sites, interleave | 309 | 321; 323; 322 | 349; 350; 398 | 462; 439; 936 | 787; 825; 1,714 |
| sites, `newest` | 309 | 330; 334; 341 | 388; 390; 607 | 640; 646; 1,218 | 846; 862; 2,279 |
| uneven, interleave | 309 | 323; 326; 326 | 537; 663; 616 | 957; 2,691; 1,085 | 1,561; 7,355; 2,321 |
| uneven, `newest` | 309 | 344; 398; 398 | 622; 746; 665 | 928; 2,680; 1,184 | 1,629; 5,379; 2,420 |
| equal, interleave | 300 | 306; 308; 307 | 314; 323; 320 | 350; 359; 441 | 482; 433; 803 |
| equal, `newest` | 300 | 310; 317; 312 | 320; 339; 332 | 354; 386; 493 | 481; 454; 806 |
| equal, scans | 300 | 331; 351; 350 | 368; 396; 467 | 484; 446; 1,306 | 609; 496; 2,013 |

These are the mean parts of a resume, in the run with the median p99 of the interleave.

| Federation and order | Pages | Sending | Computing | Queue | Waiting | Several requests in sequence |
| --- | --- | --- | --- | --- | --- | --- |
| sites, interleave | fastest 90% | 8.4 | 5.4 | 0 | 300 | 0% |
| | slowest 1% | 91 | 57 | 0 | 377 | 0% |
| sites, `newest` | fastest 90% | 8.4 | 8.7 | 0 | 315 | 0% |
| | slowest 1% | 44 | 43 | 0 | 606 | 0% |
| uneven, interleave | fastest 90% | 13 | 1.1 | 13 | 334 | 5% |
| | slowest 1% | 92 | 3.9 | 34 | 1,139 | 15% |
| equal, interleave | fastest 90% | 5.8 | 0.6 | 0 | 293 | 0% |
| | slowest 1% | 44 | 3.7 | 0 | 332 | 0% |

The last column counts the requests of the slowest source. It misses a second site request that asks other sources. The shares of CPU time are the mean and the busiest machine of the same runs, in percent, and none waited for a disk.

| Federation | Nodes: fedsearch | Network | Sites: gateways | Sources | Network |
| --- | --- | --- | --- | --- | --- |
| sites | 16 / 25 | 4 / 6 | 13 / 27 | 8 / 11 | 3 / 5 |
| uneven | 12 / 18 | 10 / 19 | | 6 / 13 | 4 / 8 |
| equal | 10 / 20 | 7 / 10 | | 11 / 14 | 5 / 7 |

### Why the last are last now

The machines still mostly wait, and the median is within 6% of the limit in the interleave.

- **Slower machines.** In the interleave at the sites, the slowest 1% lose 134 ms on the way to the node and in it, and 77 ms in waiting. In the third run, 48% of the late pages waited for one site, whose host withheld 49% of its CPU time. Runs on quiet hosts would show what remains.
- **A second site request in `newest`.** The slowest 1% wait for two round trips. In the profiles of `645bfcee`, these were a few fixed pages whose forecast failed after 275 sources had been asked. A like case was fixed since, and the p99 fell only from 690 ms to 640.
- **More work at direct sources.** Large replies take several round trips on an idle connection, and short ones need a second request. The second run also queued for 1.3 s in its slowest 1%, and that was not isolated.

### At the limits again

Each case ran once.

| Case | Result |
| --- | --- |
| sites, 0.3% loss | The p50 and p99 are 331 and 570 ms, and 342 and 716 in `newest`. 41% of the slowest 1% repeated their site request, against 96% with `9fe775d3`. [Parity is only partly on](packet-loss.md#a-full-link-and-a-quiet-node). |
| equal, 0.3% loss | The p99 is 646 ms. Scans take 1.4 s at the median and none is unserved, against 7.1 s and 37%. |
| sites, a replica of each frozen, and later the other killed | No refusal. The p99 of the first 2 s is 1,298 ms after the freeze and 732 after the kill, against 631 and 784 in the 4 s before any fault. |
| sites, with 150 scans | Scans have a p50 and p99 of 387 and 862 ms, where a third were unserved before. The p99 of the other pages is 456. |
| sites, 1,750 pages/s offered, 65 nodes killed | 19% were refused, three quarters of them before the kill, and almost none in the last 4 s. Only the gateways of the source with replies of 1.6 MB refused. They used 3 cores and all of `memory_limit`. `645bfcee` had served this load, so it is at that site's limit. |
| sites, an open loop to 9,900 pages/s | From 5,000 offered, 2,660 to 3,570 are served, against 320 at 9,900 in the second table. One page failed with a timeout, and the others were refused as `overloaded`. The served pages have a p99 of 3.4 s. |
| equal, an open loop to 29,000 pages/s | The p99 is at most 530 ms up to 17,500 pages/s. Above that up to 0.6% are unserved. |
| equal, walks without pauses, 65 nodes killed | 13,600 pages/s, with 0.5% refused and a p99 of 2.1 s, no better before the kill. One node machine stalled for 4.8 s in all. On quieter hosts, `9fe775d3` served 15,600 pages/s with a p99 of 406 to 448 ms, and after the kill 14,400 with 620 to 733. |

So the p99 of the interleave holds at full size within 1.5 times the limit in two runs of three, and goodput no longer collapses. What stands in the way is the hosts' stalls, the second site request of time orders, and that one costly source bounds the
whole federation at about 1,500 pages/s, since the interleave's window puts one page in six on it.

## The questions for the fourth table

A relay on a TUN device now gives one machine real TCP ([slow start](slow-start.md)), and 10 nodes at the full rate of pages reproduce the p99 of the uneven sources there. It has one kernel, one relay and 32 cores, so these questions remain for real machines:

1. With 200 nodes, whose connections are 20 times as idle and whose reads pass through owners, do the uneven direct sources reach a p99 of twice the floor? What does that cost at the sources?
2. Do 1,000 sources at 20 sites reach 1.3 times the floor in both orders, also at 0.3% loss?
3. Where is the limit of the site with the costly source, now? Is any page refused at twice the main load while a third of the nodes is killed, and what breaks beyond that?

The smallest fleet that answers them is that of the earlier tables, since the answers depend on the rate of each node and of each site: 76 machines with 312 cores, for about half an hour.

## The fourth table

The machines are like those of the first table, and the limit is counted in the same way. The sites ran `308546a1`, except when nodes were killed. That case and the direct sources ran `9ee35a93`. Each run alternated with one of 62fbb870,
which is in parentheses. The hosts withheld 6 to 12% of the node machines' CPU time, and up to 63% of one machine's. No page of these runs was unserved or wrong.

| Federation and order | Limit | 50% | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| sites, interleave | 309 | 324; 324; 320 (322; 324; 318) | 360; 360; 352 (360; 369; 332) | 409; 415; 400 (426; 438; 378) | 774; 776; 805 (773; 822; 689) |
| sites, `newest` | 309 | 344; 341; 336 (344; 351; 330) | 385; 386; 376 (430; 430; 418) | 458; 465; 452 (502; 527; 455) | 723; 779; 831 (772; 827; 855) |
| uneven, interleave | 309 | 315; 316; 316 (316; 319; 317) | 369; 387; 374 (447; 504; 445) | 592; 630; 621 (651; 950; 640) | 936; 1,153; 969 (947; 2,642; 956) |
| uneven, `newest` | 309 | 327; 332; 331 (400; 397; 392) | 409; 448; 422 (622; 633; 624) | 627; 655; 639 (867; 1,185; 860) | 975; 895; 923 (972; 6,033; 930) |
| equal, interleave | 300 | 307 (307) | 321 (317) | 368 (343) | 496 (487) |
| equal, `newest` | 300 | 316 (312) | 341 (326) | 425 (371) | 462 (461) |
| equal, scans from page 1 | 300 | 374 (387) | 835 (939) | 1,047 (996) | 1,177 (1,046) |

62fbb870 is much faster here than in the third table, so only these pairs compare builds. The interleave's p99 at the sites did not change, and that of the uneven sources fell by 3 to 9% in the two undisturbed pairs. The gains are in `newest`,
in the 90%, and in the cost: the sites' sources had 13.5 requests a page instead of 18.3, and the sites sent 22% fewer bytes. The uneven sources had 9.0 requests and 216 KB a page, against 9.1 and 210, and the busiest had 830 connections, against 940 to 980.
The one pair on the equal sources was slower with the new build, which one pair cannot tell from the hosts' noise.

These are the mean parts of a resume, in the run with the median p99 of the interleave. *Queue* includes handshakes.

| Federation and order | Pages | Sending | Computing | Queue | Waiting | Several requests in sequence |
| --- | --- | --- | --- | --- | --- | --- |
| sites, interleave | fastest 90% | 11 | 6.5 | 0 | 288 | 0% |
| | slowest 1% | 49 | 30 | 0 | 375 | 0% |
| sites, `newest` | fastest 90% | 9.9 | 9.1 | 0 | 325 | 0% |
| | slowest 1% | 67 | 30 | 0 | 432 | 0% |
| uneven, interleave | fastest 90% | 7.1 | 0.8 | 1.0 | 288 | 1% |
| | slowest 1% | 9.1 | 0.9 | 3.9 | 716 | 22% |
| uneven, `newest` | fastest 90% | 8.3 | 1.1 | 0.9 | 335 | 6% |
| | slowest 1% | 11 | 1.1 | 0.7 | 794 | 14% |

The shares of CPU time are the mean and the busiest machine of the same runs, in percent. None waited for a disk.

| Federation | Nodes: fedsearch | Network | Sites: gateways | Sources | Network |
| --- | --- | --- | --- | --- | --- |
| sites | 16 / 23 | 4 / 6 | 11 / 17 | 5 / 7 | 3 / 4 |
| uneven | 10 / 17 | 10 / 19 | | 4 / 11 | 4 / 8 |

### What stands in the way of the targets

- **Uneven direct sources are at 1.9 to 2.1 times the floor, for a target of 2.** Two round trips to the farthest sources are just that. A fifth of the slowest 1% sent a second request, and the others waited for one reply,
  which fits [a closed window](direct-windows.md#what-stands-in-the-way). Queues and handshakes no longer matter.
- **The sites are at 1.30 to 1.34 in the interleave and 1.46 to 1.50 in `newest`, for a target of 1.3 on quiet hosts.** These hosts were not quiet. The slowest 1% lose 60 to 80 ms on the way to the node and in it, and about 100 ms in waiting,
  which is less than a second round trip. The preset's latency steps of 100 ms, which the floor omits, would explain that wait. No run separated them from the hosts.
- **At 0.3% loss the sites miss 1.3.** The p99 was 4.3 and 1.9 times the floor in two runs, against 2.1 in one of 62fbb870, for 1.7 times the bytes of a clean run. In the first, the slowest pages began in the first 4 s, and the site with the most late pages lost 69% of its CPU time to its host.
  Its last 8 s had a p99 of 381 to 408 ms. In the second, half of the late pages waited for a site that lost 62%. Only 3% of its slowest 1% repeated a request, against 41% with 62fbb870. So these runs show neither the gain that [one machine showed](packet-loss.md#losses-that-the-links-of-a-node-share) nor a loss.

### Past the main load

Each case ran once.

| Case | Result |
| --- | --- |
| sites, 1,590 pages/s, 65 nodes killed | None refused. The p99 is 517 ms, and 594 in `newest`. The worst second has 866 and 945. 62fbb870 left 5.8% unserved, and its busiest gateways took twice the CPU time. |
| sites, 3,140 pages/s | None refused, which is twice the earlier limit. The p99 is 659 ms, and 765 in `newest`. |
| sites, an open loop from 1,000 to 10,000 pages/s | The first refusals come at about 2,900 pages/s, and 2.6% are refused at 3,200. From 5,000 offered, 3,650 to 5,020 are served, with a p99 of 2.2 to 3.4 s. Every unserved page was refused as `overloaded`. The gateways of every site used 1.4 to 2.4 cores, so no single site stands out, and they accepted up to 1,000 connections a second. |
| sites, 150 scans, and a replica of each site frozen | None refused. The p99 of a second is about 700 ms after the freeze, and once 1,205, 8 s later. That second was not traced. |
| uneven, 1,580 pages/s, 65 nodes killed | None refused. The p99 is 956 ms, and 1,583 in the worst second. The slowest 1% spend 335 ms in queues and handshakes. |

### Runs that were invalid

- In the first pair on the sites, the first load generator read the metrics of all 200 nodes, which used up its 2 cores. Its pages had a p99 of 2.6 and 3.1 s, and those of the other 15 had 380 to 470 ms. The later runs used a load generator that reads no metrics.
- In the first pair with killed nodes, [the load generator sent a third of all requests to one node](../bugs/tests/load-of-killed-nodes-goes-to-one-node.md). Before the kill, the new build had refused nothing.
- The first run on the uneven sources is in the table, but lacks one of the 16 load generators, which began before a source was ready.

Loss on direct sources, and an open loop over them, were not repeated.

## One machine

With `4158fb43`, the links of `full-size.yaml` run inside the gateways, which have two cores each, and nodes restart 20 at a time. Each build ran once on an idle host with 32 cores.

| Commit | Most descriptors | Most memory, GB | Cores: nodes, gateways, proxies, sources | Result |
| --- | --- | --- | --- | --- |
| `6d8791a8` | 705,000 | 100 | 19, 3.8, 5.0, 0.8 | The load generator ran out of file descriptors. |
| `4158fb43` | 264,000 | 96 | 21, 6.7, 0, 2.8 | A source's counters timed out on the saturated machine, so there is no report. |

The sources and the load generator now take 4 of the 32 cores and 21 GB, and the links a part of the gateways' time. The nodes take 21 cores and 63 GB. In a profile of `6d8791a8`, opening a token of 1,000 sources took 20% of a node's CPU time, dials 11%,
hashing the configuration for changes 7%, and the upkeep of each source's connections 5%.

The manual's table of one machine is `4158fb43` against d9fd47e2, with four workloads at a time on 8 cores each. Its table of overload is `584d92da`, with three kinds at a time on 10 cores each. In the first of those runs the
virtual CPUs waited 347 s for the host, against 1 s in the others.

The [earlier table](format-6-figures.md#simulated-sources) of simulated sources is `5d8bb48a` against d9fd47e2, on an idle host with 32 cores. Three workloads at a time had 8 cores each, with 3 s of warm-up and 5 s of measurement. `first-page` and `newest` had 100
walks, `thousand-sources` 50 and the federation of seed 903, `scan-1000` and `clustered` 12, `scan-100-unordered` 8, and `scan-100-opaque` and `scan-newest` 4. `pushed-think` ran for 6 s and `three-exports` for 10 s, on 4 cores.
The other workloads of one node shared 4 cores, three at a time, for 20 or 30 s. `three-exports` still had 239,000 rows/s in three runs of `ccda888a`.

The earlier table of growth is `ccda888a`. The full size failed in all three attempts:

| Commit | Most sockets | Most memory, GB | Result |
| --- | --- | --- | --- |
| `1044a02f` | 511,000 | 124 | The machine ran out of memory. Each node polled the owner of each source every 5 s, and kept 12 connections to each gateway. |
| `5d8bb48a` | 893,000 | 86 | The load generator ran out of file descriptors. |
| `ccda888a` | 624,000 | 94 | 90% of the pages were unserved. Half the size needs 101,000 sockets and 31 GB. |

A connection to a gateway counted as four sockets there, since it passed through the process of its emulated link. All nodes also restarted at once before the measurement.
