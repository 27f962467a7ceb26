# The promise check rejected a documented short timeout

- **Found by:** a developer who repeated `e2e/promises` with 48 clients on a loaded machine.
- **How it showed:** Once, a page with `allow_incomplete` named a source with `timeout` after 104 ms, outside any fault. The three pages before it
  were complete. The printed trace ended there, so the earlier timeout of that walk is inferred.
- **Cause:** A token records a timeout until a page consumes a reply of that source, and until then such a page waits only about 1.5 times the
  usual latency, as docs/guides/scheduling.md says. In a separate experiment the record outlasted three complete pages. The check looked only at the page before.
- **Fix:** For a short timeout, the check follows the walk back to the last page with a row of that source. A timeout of full length still
  needs the same cause as before. The product is unchanged.
- **Cost:** None.
- **Test:** `TestEarlierTimeoutExplainsAShortTimeoutUntilItsSourceDeliversARow`.
