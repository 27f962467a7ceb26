# A source got more requests than `max_concurrency` while a node restarted

- **Found by:** 1 of 74 runs of `e2e/promises`, on a loaded machine.
- **Symptom:** Two sources had 5 and 6 requests in flight for a limit of 4, for about 45 ms, 0.4 s into a restart after `SIGTERM`.
- **Causes:** Three were found. 162 traced restarts did not repeat the symptom, so which one that run met is not proven. The first fits best.
  1. A successor remembers a refused connection until its next answer, and voters took that as proof that the holder of a vote had
     exited. The holder could be the new process at that address, or a draining one. A new process has measured no latency, so its
     votes were lent again at once, and both nodes used them.
  2. An owner exited while its successor used its permits. No other node counts those requests.
  3. A new process that answered a request for its vote before it had asked for any counted as unopposed. It then used its own vote
     beside a successor with the whole limit in flight.
- **Fix:** A hold is shortened only after the holder's link has ended. `Fleet.Close` declines new permits and waits for the others.
  A node joins only after it has asked for votes.
- **Cost:** After a loss that leaves the link open, a successor waits for the whole hold (a second plus twice the latency, at least
  1.25 s). A stopping node waits for the requests on its permits, downloads included, within the drain's timeout.
- **Tests:** `TestVoteStaysWithARunningHolderThatIsListedAsAbsent`, `TestCloseWaitsForGrantedPermitsAndDeclinesNewOnes`,
  `TestRestartedOwnerDoesNotJoinByAnsweringAVoteRequest`.
