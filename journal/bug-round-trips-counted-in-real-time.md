# A test counted round trips in real time

- **Found by:** a run of the end-to-end tests on four overloaded cores.
- **How it showed:** `TestDeepResumeAfterAChangeTakesFewRoundTrips` counted 6 round trips for a bound of 2.
- **Cause:** Requests counted as parallel only if they reached the source within 250 ms of each other, which depends on the CPU that the node gets.
- **Fix:** The test has the same cases and bounds in virtual time. `TestDeepResumeAfterAChangeGivesTheNextRows` checks their rows with real processes.
  It also counts there, with and without peers. A delay that is too short can only raise the count, so it then sends the token again with a longer one.
- **Cost:** None.
