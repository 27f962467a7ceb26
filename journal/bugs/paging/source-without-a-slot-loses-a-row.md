# A source without a slot lost a moved mail, or marked all its rows

- **Found by:** an independent test of the paging core.
- **How it showed:** A mail that moved to a folder that was read never came. One deletion marked 899 of 900 rows.
- **Cause:** The token had no space for the connector's cursor, and the anchor alone was trusted.
- **Fix:** The rows before the anchor are compared by count and, where there is space, by digest. After a change they come again with the mark. A deleted anchor alone is found exactly.
- **Cost:** 25 bits for each such source where there is space, and marked repeats after an insertion there.
- **Test:** `TestChangeBeforeThePositionOfASourceWithoutASlot`
