# `newest` skipped whole shards

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** With several shards and undated documents, or a date format without a century, up to a third of the rows were missing, with no sign.
- **Cause:** With `missing: "_last"`, the coordinator writes the worst sort value so far in the field's format. A later shard parses that text, and returns nothing if it has no later date
  (`FieldSortBuilder.isBottomSortShardDisjoint`). A missing time and a short year parse wrongly, and a shard without dates always counts as disjoint.
- **Fix:** `missing` is a number in every time order, which rules that optimization out. Cursors are unchanged.
- **Cost:** `newest` searches every shard, as `oldest` always did. That was not measured.
- **Test:** `TestServer/DateFormats`.
