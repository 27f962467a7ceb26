# A node without a path to a source named it when its relays were late

- **Found by:** a run of `TestNodeThatIsCutOffFromTheSourceSendsThroughOneThatIsNot` under the race detector on a loaded machine.
- **Symptom:** A read failed with `unreachable`, although three other nodes could reach the source.
- **Cause:** A peer that missed a ping for 160 ms was passed over. That timeout assumes that the node can read the source itself. This one
  spent its attempts on its own failed path, and on a relay that had failed too.
- **Fix:** While its own path has failed, a node gives peers the 1 s of an exclusive source. With 24 test processes on 2 cores, 7 of 68 runs
  failed without the fix, and 0 of 124 with it.
- **Cost:** Such a node passes over a paused peer after 1.25 s instead of 0.2 s.
- **Test:** `TestNodeThatIsCutOffFromTheSourceWaitsLongerForAPeer`, and the test above on starved cores.
