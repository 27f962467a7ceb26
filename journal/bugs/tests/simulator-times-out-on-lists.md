# Healthy demo sources timed out on a list of 100 addresses

Found by an independent test of the web page. The first search for a new list named up to 37 sources with `timeout`, and Retry worked.

- **Cause:** a simulated source rendered 32,000 rows for each new term and field, about 2 s of CPU time in each of 60 processes.
- **Fix:** eight or more alternatives on one field share one scan. The rows are the same.
- **Test:** `TestListOfTermsScansEachFieldOnce` in internal/sim/simsource counts the scans.
