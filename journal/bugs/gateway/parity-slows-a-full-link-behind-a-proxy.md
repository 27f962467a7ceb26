# Parity made a nearly full link slower behind a proxy

- **Found by:** the measurements of [stripes](../../decisions/packet-loss.md).
- **Symptom:** At 0.3% loss and 8 of 12 Mbit/s, the p99 was 54 times the floor, against 4.4 for whole replies.
- **Cause:** A node tested for a queue only if its kernel saw the long path.
- **Fix:** The test also applies to a hidden path with 10 replies a second or more. The p99 is 4.3 times the floor.
- **Cost:** Such a link gets no parity if its jitter exceeds about 15 ms.
- **Still open:** Many quiet nodes behind proxies can fill a link together, until a quarter of their replies are late.
- **Test:** `TestOnlyALongQueueStopsParity`.
