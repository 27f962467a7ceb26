# One index with a read block refused its whole alias

- **Found by:** a reading of the manual.
- **How it showed:** Every search of an alias without a wildcard failed with `cluster_block_exception`.
- **Cause:** The cluster ignores the exclusion of an index from such an alias.
- **Fix:** The search names the readable indexes of the alias or data stream, and applies the alias's filters itself. The check after each search notices a new index or filter.
  An alias with `search_routing`, or with a filter beside other names in `index`, is still refused.
- **Cost:** The reply with the mappings also has the aliases. While an index is blocked, the account needs the permission for the indexes themselves.
- **Test:** `TestServer/AliasWithAReadBlock`.
