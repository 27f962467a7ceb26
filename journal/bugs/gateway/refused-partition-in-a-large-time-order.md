# A time order passed the rows of a partition that was refused in mid-walk

- **Found by:** an independent test of the late changes of the gateways. The test of the fix showed the loss in a direct read too.
- **How it showed:** A time order with a catalog (221 sources) read a partitioned REST source through a gateway, and one partition started to answer 403. The walk ended with 70 to 83 of 90 rows and no
  withheld row. With `start_time`, the gateway refused, but with `source_reconfigured` instead of `source_changed`.
- **Cause:** Only a range reported which partitions were refused, and the first request of a walk is no range. So a direct read missed a refusal that began before its first range. A gateway
  hashed that report into its own stream format, which it had already fixed with the first reply, and so ignored every range.
- **Fix:** The first reply of a time order reports the refused partitions. Gateways pass that value on unchanged, beside their own format, so the connector compares it on every route.
- **Cost:** A token without a frontier takes 40 more bits for each partitioned source behind a gateway. A frontier stores only the source's value, since the pinned entry stands for the gateway's.
- **Test:** `TestRangesRefuseAPartitionThatIsRefusedAfterTheFirstPage`.
