# What real machines showed

The figures of the large runs are in [format-1-figures.md](format-1-figures.md). This entry has what one machine had hidden.

## Reply size matters below the initial window

Compression first applied only above 12 KiB, on the reasoning that a smaller reply fits TCP's initial window and so takes one
round trip anyway. The emulator agreed. Ten engines at 4 pages/s each, on links with an MTU of 1,500, did not (p50 / p99 in ms,
one run of 30 s each):

| sender | probe | uncompressed | gzip |
| --- | --- | --- | --- |
| BBR | 328 / 351 | 332 / 356 | 311 / 326 |
| CUBIC | 301 / 303 | 306 / 312 | 306 / 311 |

BBR paces the four packets of a 5 KB reply on a connection that has been idle. The threshold is now 2 KiB, which also halves the
bytes at the sources. With 1% loss from the sources, p99 was then 650 ms against the probe's 1,048 (BBR) and 643 against 1,079
(CUBIC), for 2% more requests.

## A budget that calls refill is empty for minutes at 200 nodes

With 1% loss each way and 200 engines, p99 was 1,005 ms, which is the delay of a hedge once the budget for needless hedges is
spent. One engine sends a source a request every three seconds, so a token took twelve minutes to return.

- Refilling by time (`c9b4e30`), or only in pauses between calls, raised the hedges to an overloaded source from 0.76% to just over
  1% in the model, past the bound of its test.
- Refunding a token when a reply from a steady source takes twice the median, which means a lost packet, changes no modelled
  case. The next run gave 875 ms. That run also started from fresh engines, so the gain is not separated from that.

## Scans

An emulated scan takes one round trip and a real one about four, since the emulator has no congestion window. A finished page used
to close the connections of its unneeded scan requests; they are now drained up to 2 MiB so that they keep their window. That gain
was not measured alone. The cost that remains cannot be removed in the engine for an opaque cursor, which allows one request at a
time.

Without think time, 100 scans among 5,000 walks raised the p99 of the other pages from 378 to 1,292 ms. The first guess was the
engines' single core, but they were a fifth busy. `top` on the sources showed three of them saturated. Of one engine's 317 hedges
up to then, 3 had won.

## Smaller things

- The limiter polled the runtime every 20 ms. On an engine that serves 4 pages a second, waking up is most of its CPU, so it now
  runs after each garbage collection instead.
- The history check reports differing bodies when the first key changes during a run, as it should. Such a run uses no replays.
- Several runs were lost to the test set-up: some began before the load machines had reached their start pages, and one batch ran
  while eight sources had not come back from a restart.
- A source sees connections in proportion to the fleet: 4 warm ones from each engine, and about 18 under load. At 1,000 engines that
  needs replicas, HTTP/2 or a gateway.
