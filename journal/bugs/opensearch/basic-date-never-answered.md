# A basic date format with undated documents blocked both time orders

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** With `basic_date`, the page failed with `timeout`, and the search stayed among the tasks of the cluster.
- **Cause:** The coordinator cannot write the least 64-bit time with four digits for the year, and drops the shard's result. Of 65 formats that were tried, only the basic ones for dates and weeks did that.
- **Fix:** For those formats a missing time sorts as the earliest day that they can write, and the connector maps that value to the key of a missing time. An earlier real date
  would give `cursor_loop`. `dfs_query_then_fetch` also avoids the defect, but not on one shard.
- **Test:** `TestServer/DateFormats`.
