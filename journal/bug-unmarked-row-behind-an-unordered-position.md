# An unordered source gave an unmarked row behind its position

- **Found by:** 1 of 24 runs of `TestNoPromiseBreaksOnSixtyLiveSourcesWhileNodesFail`, on a loaded machine.
- **Symptom:** With `custodian:bob` and `allow_incomplete`, the descending source `documents-11` gave the row at index 3921 without
  `may_repeat`, where index 3796 was next. Its cursors hide offsets, and its rows arrive, change and leave.
- **Cause:** Not traced. The history of that run was not kept.
- **Tried:** 136 further runs of `workloads/live.yaml`, with 24 or 72 walks, had no violation. The bug is open.
- **Test:** None of its own. It may be the kind that `TestShuffleAroundAnUnorderedPosition` shows, which is expected to fail.
