# PostgreSQL searched `json[]` and nested domains as JSON source text

- **Found by:** an independent test of the database connectors.
- **How it showed:** `kickback` after an escaped line break was not found or listed.
- **Cause:** Arrays were excluded from the JSON path, and only one level of domain was resolved.
- **Fix:** The description resolves domains and arrays at any depth, and an array of JSON is searched as one JSON value.
- **Cost:** Such a column shows its scalars instead of JSON text.
- **Test:** `TestJSONInArraysAndDomainsIsSearchedByValue`
