# Open: a gateway passes the rows of a partition that is refused in mid-walk

- **Found by:** an independent test of the late changes of the gateways.
- **How it shows:** A time order with a catalog (221 sources) reads a partitioned REST source through a gateway, and one partition starts to answer 403. The walk ends with 70 to 83 of 90 rows and no
  withheld row. Its pages are complete, and only list the source as unverified. A direct read gives `source_changed`. 62fbb870 loses the same rows. With `start_time`, the gateway refuses, but with `source_reconfigured`.
- **Likely cause:** `checkStreamFormat` pins a first batch without `innerFormatFlag`, so the formats of later ranges are ignored.
- **Attempt:** None yet.
- **Test:** None yet.
