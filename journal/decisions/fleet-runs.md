# The fixed routing rule on 200 machines

[fixed-routing.md](fixed-routing.md) has the design and the smaller experiments. This entry lists every run of the full fleet.

## Set-up

200 engines of 2 cores, 60 simulated sources on 30 machines of 4 cores at 80 to 300 ms, and 20 load machines of 3 cores. CUBIC, MTU 1,500,
HTTP/2, gzip. The machines are virtual, their traffic runs through tunnels on their own cores, and their processors differ by up to a
factor of two. The sources and the load generator are those of `4153d1c`. Every run started fresh processes, warmed up for 12 s and
measured for 20 s, or 50 s with faults. Runs of `43e9439` were on a first set of machines, and the others on a second.

Latencies are p99 in ms, and the floor is 300. No page was wrong, and none was refused unless it says so.

## 4,350 pushed walks, 500 in `newest` and 150 scans, with think time

| Build, in the order of the runs | Pushed | Newest | Scans | Most connections at a source |
| --- | --- | --- | --- | --- |
| target | 335 | 345 | 450 | |
| `4153d1c` | 352 | 468 | 560 | 310 |
| `7122135` | 327 | 360 | 525 | 500 |
| `4153d1c` | 341 | 466 | 373 | 211 |
| `7122135` | 324 | 343 | 528 | 498 |
| `4153d1c` | 332 | 427 | 380 | 179 |
| `7122135` | 323 | 340 | 371 | 488 |
| `7502789` | 316 | 325 | 351 | 467 |
| `7502789` | 315 | 324 | 360 | 483 |
| `7502789` | 314 | 324 | 350 | 468 |

`7502789` keeps a scan's short reads with the first owner. Its runs alternated with those of the next table, and not with this workload on
`4153d1c`. Its pushed pages are faster too, which that change does not explain, so part of its gain may be quieter machines. All builds
sent 9.6 to 10.0 source requests a page.

## Rows of 8 KB, without scans

| Build | Pushed | Newest | Load machines that reached their start pages in time |
| --- | --- | --- | --- |
| target | 480 | 600 | |
| `4153d1c` | 5,323 | 5,338 | 11 of 20 |
| `7502789` | 368 | 438 | 20 |
| `4153d1c` | 5,318 | 5,334 | 13 |
| `7502789` | 376 | 448 | 20 |
| `4153d1c` | 369 | 622 | 4, so this is a fifth of the load |
| `7502789` | 362 | 437 | 20 |

## 4,850 pushed walks without think time, and 150 scans

| Machines | Build | Pages/s | Pushed (target 500) | Scans | New connections |
| --- | --- | --- | --- | --- | --- |
| first | `4153d1c` | 17,215 | 377 | 491 | 10,689 |
| first | `43e9439` | 17,335 | 404 | 1,267 | 115 |
| second | `4153d1c` | 16,890 | 481 | 1,309 | not read |
| second | `7502789` | 17,263 | 418 | 721 | 0 |

The earlier 784 of `4153d1c` did not recur, and these runs show no gain over it. The source machines were about 70% busy, and the
busiest 80%. In the run of `43e9439` one source machine got 113 new connections, probably since it stalled and the pools replaced their silent ones,
with their open windows. A pool now keeps them until a new connection has answered.

## A third of the engines fails

Clients used only the other engines. The figures are those of the worst second.

| Load and build | Fault | Pushed | Scans | Scans in the next seconds |
| --- | --- | --- | --- | --- |
| target | | 400; 700 without think time | 1,300 | under 600 after 3 s |
| think time, `43e9439` | paused for 8 s | 370 | 2,535 | 1,751; 1,214; 532; 632; 534 |
| | resumed | 322 | 1,609 | 1,304; 663; 336 |
| | cut off for 8 s | 320 | 2,163 | 1,133; 604; 567; 418 |
| | reconnected | 340 | 2,197 | 1,704; 1,267; 901; 624; 342 |
| | killed | 316 | 685 | 372 |
| no think time, `43e9439` | paused, and cut off before it resumed | 504 | 2,781 | 2,483; 1,742; 1,000; 811 |
| | reconnected | 551 | 2 refused | 1,590; 1,558; 1,444; 729 |
| | killed | 576 | 1,219 | 869; 524 |
| no think time, `7122135` | paused for 8 s | 452 | 959 | 930; 609; 552 |
| | resumed | 481 | 1,825 | 1,821; 1,268; 780; 603 |
| | killed | 782 | 1,446 | 1,263; 1,030; 444 |

Seconds without a new fault were sometimes worse: pushed pages had 405 and 592 in the first and the last second of the first run, and up to 1,091
in the third run, whose scans once had 2,203. A mistake in the schedule moved both partitions without think time. That of the third run ended during
its warm-up.

**Scans miss their target.** A successor's congestion windows are closed, so its first replies take four round trips after the 200 ms of
detection. The profiles also show up to 1 s in its queue. The same happens to the first owner when it returns. Sending scans through the
standbys all the time would keep their windows open, but would give a source three queues, and was not built.

The two refusals named a healthy source, after 290 and 480 ms, as the partition ended. Those are the short timeouts of an owner that takes its
source to hang. A node that is cut off now draws no such conclusion. The histories of the first and the third run, with 2.4 and 49 million
rows, were checked for each load machine. They broke no promise, and that of the third has no refusal, its warm-up included.

## Loss of 0.3% from the sources

| Build | Path | Pushed | Newest | Scans, p50 / p99 |
| --- | --- | --- | --- | --- |
| `43e9439` | with `peers`; 19 of 20 load machines reported | 575 | 658 | 1,295 / 3,043 |
| `43e9439` | gateways | no result | | |
| `7502789` | gateways, without `newest` | 554 | | 459 / 837; the target is 800 |

A token cannot hold the positions of 60 gateways in `newest`, with the entries that `4153d1c` prints, on that release either.

## 800 engines: no valid run

600 engines of 1 core joined the second set, for 850 machines, with ports chosen so that every first owner had 2 cores. They started
over 14 s, on `7502789`. All 20 load machines reached their start pages, but took 47 to 62 s where the schedule allowed 44, so none
measured. Why the seek was slower is not known. The schedule had been shortened to save machine time, and none was left for a second run.
Allow the seek 70 s.

## One machine

One virtual machine of 8 cores, emulated links, `peers`, three alternating runs of 6 s.

| | Target | `4153d1c` | `7122135` |
| --- | --- | --- | --- |
| CPU time of a 1-in-500 scan, ms (`scan-1000`, 12 walks) | 40 | 79; 72; 73 | 59; 56; 60 |
| CPU time of a pushed page at saturation, HTTP/1.1, ms | 0.9 | 1.06; 1.19; 1.29 | 1.29; 1.28; 1.50 |
| the same, HTTP/2 | 0.9 | 1.27; 1.37; 1.50 | 1.31; 1.21; 1.47 |
| p99 in the first and the second second after the start, HTTP/1.1 | 303 | 711, 560; 732, 624; 755, 637 | 475, 310; 523, 363; 533, 312 |
| the same, HTTP/2 | 303 | 587, 338; 587, 351; 586, 339, and up to 526 later | 395, 316; 443, 310; 509, 307 |

On a slower machine, `cf154d7` had scans of 77, 65 and 74 ms against 93, 83 and 89. Its pushed pages took 1.52, 1.73 and 1.60 ms against 1.57, 1.62 and 1.49
over HTTP/1.1, and 1.47, 1.69 and 1.74 against 1.61, 1.76 and 1.66 over HTTP/2. Its first 6 s had a p99 of 413 to 1,304, against 859 to 2,426.

All three targets are missed, and a pushed page over HTTP/1.1 costs 8 to 22% more than before. A scan's profile is flat: parsing 22%, system
calls 14%, keys 11% and matching 10%. In a pushed page the garbage collector takes 19%, and the decoded token and its copy are 43% of the live heap.

## Failover of scans: a second design

The small cluster had 12 sources on 6 machines, 48 engine processes on 8, and 1,000 walks, so each source had the load of the full fleet. Each third
of the 40 peers was paused for 8 s in turn, and clients used the other 8 processes. The first third holds the owner and both standbys of one
source. The figures are the slowest scan after each pause and each return. Both sets of machines were noisier than the full fleet.

| Machines | Design | After the pauses | After the returns |
| --- | --- | --- | --- |
| first | the first owner | 3,481; 1,069; 2,023 | 3,763; 722; 1,749 |
| | the same | 2,708; 1,299; 2,057 | 1,522; 899; 1,254 |
| | the first owner, with no window | 2,207; 1,581; 1,914 | 1,663; 899; 1,639 |
| | each read to a random one of the owner and its standbys | 3,025; 1,993; 2,296 | 1,332; 1,291; 1,444 |
| | each node to a fixed one of them | 2,556; 1,794; 2,296 | 1,330; 1,557; 1,289 |
| | the same | 3,156; 1,775; 1,796 | 1,832; 1,236; 1,253 |
| | the same, with no window | 2,357; 1,932; 2,279 | 1,326; 1,336; 1,321 |
| second | `390afb7` | 2,889; 1,382; 1,476 | 1,500; 990; 1,245 |
| | the same | 2,636; 1,249; 1,702 | 1,368; 819; 2,254 |
| | the first owner, with the three repairs below (**kept**) | 2,417; 1,601; 1,534 | 1,325; 1,163; 1,238 |
| | the same | 2,423; 1,154; 1,633 | 1,366; 896; 1,323 |
| | random reads, with those repairs (`344bb5f`) | 2,310; 1,913; 836 | 1,339; 1,544; 1,840 |
| | the same | 2,149; 987; 763 | 1,247; 1,268; 1,272 |

The first runs showed three faults, whose repairs were not measured apart:

- A successor started with the initial window, and learned nothing until its first reply had ended, 1 s later. It now takes the owner's window
  from the health poll.
- An owner that returned once kept scans queued for 3.4 s while the source answered in 330 ms. That run had no trace. In a traced one, replies on a cold
  connection arrived back to back, which passes for a slow link. One fast reply now lifts that bound.
- A read whose standby had failed went on to the fourth candidate, which has two cold connections, although the owner was alive.

What remains is TCP. A reply of 120 KB takes four round trips on a cold connection, and six when a node has only two connections. Each silent
candidate adds 200 ms. At 300 ms, that is at least 1,400 ms. Sharing the reads avoids it while one of the three nodes survives. But when a third fails, about 2 of 60
sources lose all three, and a node that returns is cold either way. So over 60 sources the worst second hardly changes (next section), and a slow link would get
three windows. Scans stay with the first owner.

## Many idle nodes on one machine

60 sources and idle engines shared 4 cores. With `390afb7`, 200 engines had not recovered from their start after 20 s: they held 172,000 sockets,
and 260,000 more had just closed. While an owner had not started, each health poll dialed all 12 candidates and then probed the source. The handshakes timed
out together, and were all repeated. Every node also pinged every owner once a second.

| Change | Result |
| --- | --- |
| A poll passes over a candidate only after 3 s, and only the owner of a source with limits or scarce connections is pinged. | 100 engines take 1.2% of a core each, against 2.5%, and send 6,800 segments a second, against 26,900. 200 still do not recover. |
| At most 4 dials ahead of demand run at once. | 200 recover, with 60,000 sockets. But a first dial could wait behind silent peers. |
| Only repeated dials are bounded (kept). | 200 have 79,000 sockets after 30 s, and the count is falling. |

## 800 processes packed onto 20 machines

**This is not the run on 800 machines.** The engines were 200 or 800 processes with `GOMAXPROCS=2`, on the same 20 machines of 6 cores. The 60 sources ran on
12 machines and the load on 4. The load was that of the first table. The seek was allowed 90 s, and each run measured 30 s. No page was unserved.

| Machines and build | Processes | Seek, s | Pushed | Newest | Scans | Busiest engine machine | Cores of the idle engines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first, `1000a0d` | 200 | 33 to 34 | 324 | 431 | 352 | 24% | 2.2 |
| | 800 | 33 to 34 | 972 | 969 | 1,286 | 43% | 9.8 |
| second, `2958dca` | 200 | 35 | 329 | 430 | 423 | 41% | 2.7 |
| | 800 | 34 | 367 | 441 | 814 | 68% | 12.8 |
| | 200 | 34 | 329 | 433 | 407 | 45% | 2.8 |
| | 800 | 34 | 359 | 435 | 542 | 76% | 10.0 |
| second, `390afb7`, seek only | 800 | 36 to 43 | | | | | 15.9 |

On the first machines the load generator read the metrics of all engines at once, and the slowest seconds are those of its reads. On the second it read
those of one engine. There, 800 processes are 9 and 12% slower for pushed pages, and 33 and 93% for scans, against a target of 10%. The medians differ by at most 6%.
The busier machines are a likely cause, which was not isolated. The seek no longer depends on the size of the fleet. That of `390afb7` was slower, which may
explain a part of the run on 850 machines; its idle figure was taken sooner after the start. A source has 1,660 connections from 800 nodes.

**`newest` misses its target of 345 at either size.** About 2% of its pages are late. Most of their profiles are alike: the same three sources get a second request, and
two of them, at 124 ms, end at 430 ms. So that request seems to wait for the slowest source's first reply. No earlier build ran this workload in this layout.

On the first machines, a third of the 200 processes was paused for 8 s, in one run of each design:

| Scans go to | Pushed, worst second of the pause | Scans, each second from the pause | Scans, worst after the return |
| --- | --- | --- | --- |
| the first owner (kept) | 343 | 1,953; 1,836; 1,425; 893; 673; 624; 627; 626 | 1,816 |
| the owner and its standbys | 315 | 1,841; 1,663; 1,237; 781; 655; 540; 521; 545 | 1,695 |

Failures without think time were not run again.
