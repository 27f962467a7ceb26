# A recursive view ended at 1,000 levels

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** MariaDB gave 1,001 of 1,500 rows, with only a warning.
- **Cause:** The session kept the server's `max_recursive_iterations`.
- **Fix:** The session raises it, and `cte_max_recursion_depth` on MySQL. The statement's timeout bounds the work.
- **Test:** `TestMariaDB/RecursiveView`.
