# The new TLS connections of HTTP/1.1 clients collapsed an overloaded node

- **Found by:** `BenchmarkOverload`.
- **How it showed:** At ten times its peak, a node served 3 to 8% of that peak, and a second caller lost 63 to 84% of its pages.
- **Cause:** A client without a free connection dials for each request. Thousands of handshakes then waited for their turn, each with a goroutine and buffers, and garbage collection took 46% of the CPU time. Refusals were immediate, so each was followed by another dial.
- **Fix:** While a node sheds load, it leaves a connection unread if a second's handshakes of that host already wait, and resets it after 5 s. With over 2,048 such connections, it delays its refusals again, which slows the client. Other hosts are not affected.
- **Figures:** [The decision](../../decisions/admission.md#ten-times-the-peak) has them, with the limit that refusals set. Two runs served 31 and 71%, and the second caller lost 25 and 9%.
- **Cost:** Such a client gets resets beside 503, and its served pages still wait for seconds in its own queue for a connection. The unread connections take descriptors and kernel memory.
  Other clients behind the same address get the resets too. In the first 5 s of an overload of twenty times, their new connections were reset, where 62fbb870 served most after up to 5 s. A fourfold bound on the waiting handshakes did not change that.
- **Test:** `TestSheddingGateTakesTheExcessConnectionsOfOneHostAndDelaysItsRefusals`.
