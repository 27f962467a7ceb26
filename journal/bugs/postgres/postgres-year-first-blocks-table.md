# With `DateStyle` YMD, one text blocked a PostgreSQL table

- **Found by:** an independent test of the database connectors.
- **How it showed:** `03/01/2024` failed every page with SQLSTATE 22008.
- **Cause:** Every style but DMY was taken for MDY.
- **Fix:** Under YMD that layout is not cast, so the row is a possible match.
- **Cost:** None.
- **Test:** `TestYearFirstDateStyleBlocksNoRow`, and YMD in `TestServer/TimeExpression`
