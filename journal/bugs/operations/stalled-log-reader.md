# A stalled reader of the log hung refusals and stopped reloads

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Once the pipe of standard error was full, refused requests got no answer, and a removed source stayed in service
  while `/readyz` was 200.
- **Cause:** Requests and the reload loop wrote the log synchronously. The gateway did too, and a stalled audit log held every
  page.
- **Fix:** A caller waits at most 250 ms for the log. Lines then go to a bounded queue, and those beyond it are dropped and
  counted. An audit write that blocks for 10 s refuses its request, and later requests are refused at once until it returns.
- **Cost:** Log lines can be lost while the reader is stalled. The blocked audit line may appear later as served, although its
  request was refused. Each write runs in a goroutine.
- **Test:** `TestNodeRefusesAndReloadsWhileTheReaderOfItsLogIsStalled`, `TestStalledLogReaderBlocksNoCaller`,
  `TestWriteFailsWhileTheReaderIsStalled`.
