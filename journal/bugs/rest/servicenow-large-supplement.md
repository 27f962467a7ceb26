# One large ServiceNow record withheld up to 49 others

- **Found:** An independent test of the connectors that have only mocks. A search gave 4 to 50 rows, depending on the page size.
- **Cause:** A reply of the supplement that exceeded `response.max_bytes` counted as a refusal of every record in its request.
- **Fix:** Each half is requested, until the large record is alone.
- **Cost:** Up to 12 more requests for each such record.
- **Test:** `TestLargeSupplementWithholdsOnlyItsOwnRecord`.
