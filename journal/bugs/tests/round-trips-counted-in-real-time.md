# A test counted round trips in real time

- **Found by:** a run of the end-to-end tests on four overloaded cores.
- **How it showed:** `TestDeepResumeAfterAChangeTakesFewRoundTrips` counted 6 round trips for a bound of 2.
- **Cause:** Requests counted as parallel only if they reached the source within 250 ms of each other, which depends on the CPU that the node gets.
- **Fix:** The test has the same cases and bounds in virtual time. `TestDeepResumeAfterAChangeGivesTheNextRows` checks their rows with real processes.
  It also counts there, with and without peers. It sends each token once, and the source holds a request for 10 s or more where the bound is 1 or 2.
  A version that repeated an overcount with a longer delay needed that in 3 of 146 cases on busy cores, and could have hidden an intermittent fault.
  A long delay alone failed 3 of 20 runs, on nodes that had adapted their windows to the walk. The nodes now restart before the count. The rows are checked both before and after that restart.
- **Cost:** The test waits for at least 40 s.
