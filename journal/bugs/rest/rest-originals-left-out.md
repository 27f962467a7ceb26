# A REST source's originals were left out, or replaced by rows

Found by an independent test of exports. An entry with `content` but no request by id exported no originals, and one whose
`{id.eq}` returned a superset saved rows as originals. Both exports were complete.

Cause: `has_content` ignored `content`, and the engine took the connector's request for a scan to mean "no original".

Fix: `content` sets `has_content`, and the connector reads its list until it has the row, which keeps the entry's scope. Cost: up to
20 list requests for each such original. Beyond them the download fails with `lookup_limit`, and the export is not complete.

Test: `TestOriginalIsServedWhereOnlyAScanFindsItsRow`.
