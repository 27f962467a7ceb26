# A phrase of four numbers failed at a gateway of the previous release

- **Found by:** an independent test of the fixes to the stores.
- **How it showed:** `"1001 1002 1003 1004"` failed with `source_reconfigured` once the nodes were upgraded.
- **Cause:** The node sent the pattern `sequence`, which that gateway does not know.
- **Fix:** A source whose entry lacks `marker_page_size` gets the query in grammar 3.
- **Cost:** Until its entry is printed again, that source matches at most eight combinations of groupings, and the uniform ones.
- **Test:** `TestEarlierGatewayGetsNoSequencePattern`
