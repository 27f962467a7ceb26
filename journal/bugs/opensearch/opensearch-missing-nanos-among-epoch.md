# With `date_nanos`, documents without a time sorted among those of the epoch

- **Found by:** an independent test of the database connectors.
- **How it showed:** A walk from a start time and its previous pages had 4 of 6 documents.
- **Cause:** A missing time sorted as 0, so those documents were not one run at the end of the stream.
- **Fix:** A second sort on the field separates them, under the keys -2 and -1. A stored cursor with the key 0 keeps the earlier order until it leaves that run.
- **Cost:** One more sort key for `date_nanos`; not measured.
- **Test:** `TestIrregularDocuments/EpochAmongMissingNanos`
