# An overloaded gateway is reported as a failure of its source

- **Found by:** an independent test of memory limits, with 16 searches for 700 addresses over 60 sources behind one gateway.
- **Symptom:** Pages got 502 `source_failed`, which named healthy sources as `rate_limited`.
- **Cause:** A gateway reports its lack of memory as `rate_limited`, so that nodes slow down. The node passed that on as the source's
  failure, and did the same for reads that timed out in the slowed queue and for health probes. The waits of refused attempts also
  added up to the source's `timeout`.
- **Fix:** The node recognizes the refusal by its detail, which all releases share. It paces and retries as for any 429, and then answers 503
  `overloaded`. A probe with that result is no observation. An incomplete page or count, and an explanation without its hit count, must say
  which source they lack, so they list it with the gateway's detail.
- **Cost:** Each such refusal renews `source_timeout`, within the bound on retries.
- **Test:** `TestOverloadedGatewayNamesNoSource`, `TestQueueTimeoutReportsTheOverloadOfAGateway`, `TestGatewayOverloadLeavesHealthUnknown`,
  `TestWaitForGatewayMemoryIsNotSilence`.
