# A detail that was refused for every row made every row a result

- **Found:** A review of the connectors.
- **Cause:** A row with a withheld detail is a possible match.
- **Fix:** If a list has only refusals, the connector samples up to 32 lists from both ends of the source. If none serves the detail and
  more than 100 rows are affected, a search that reads it is refused by name. The sample does not depend on the page size, and a short
  outage ends with a retry.
- **Cost:** Up to 32 lists and 256 rows of details for such a reply. A source whose served rows all lie outside the sample is refused too.
- **Test:** `TestDetailThatIsRefusedForEveryRowRefusesThePage`.
