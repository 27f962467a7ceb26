# Values and rows that PostgreSQL and OpenSearch lost

Rows were left out without notice, or one value failed every page that reached it. Tested on PostgreSQL 15 and OpenSearch 3.5.

## PostgreSQL

- **Row-level security.** `row_security = off` turns hidden rows into an error, also through a view whose owner is restricted. Its
  SQLSTATE is that of a missing privilege, so the connector tells them apart by the server's routine name.
- **Casts from text.** Version 15 cannot try a cast. Retrying with a guard after a failure was rejected on paper: a value's reading would
  depend on which other rows a statement met. `pg_input_is_valid` needs 16, and accepts `now`. So an expression, with the calendar in
  it, decides what is cast. A random test has the server cast all that it accepts, and found `12:30 AMZ`. The cost: a text time
  with a zone such as `Europe/Berlin` was read before, and is now listed as unsearchable.
- **`json`** accepts `\u0000`, unpaired surrogates and `1e999999`, and `jsonb` none of them. They are rewritten in the statement,
  because keyword equality on such a column is declared exact and has to be decided by the server. Not handled: an escape or a byte
  that an encoding other than UTF8 and SQL_ASCII cannot convert.

## OpenSearch

- **Numbers.** `_source` filtering rewrites `4711.10`. The first fix removed it, and the test still failed: `filter_path` does the same.
  Both are gone. A reply of 5 hits grew from 1,425 to 1,536 compressed bytes, at the same CPU time. Documents with large
  undeclared members now cross the link whole, so `source_filtering` remains as a switch. Choosing by the mapping does not work: the
  number may be in a `keyword` field.
- **`date` beside `date_nanos`.** `numeric_type: date_nanos` fails on a date before 1970, and `numeric_type: date` misorders rows within a
  millisecond. The sort is milliseconds, then a script for the rest, then the id. That failed once in a few runs with status 400:
  with `missing: _last` the coordinator gives later shards the lowest value so far, and a `date_nanos` shard cannot parse 1960.
  `max_concurrent_shard_requests=1` reproduced it every time; a numeric `missing` turns that optimization off.
- **`fields` or `docvalue_fields`.** `fields` reaches nested and derived values, but drops a whole array for one malformed element, so
  doc values stay the first choice. For `constant_keyword`, `fields` returns nothing and `docvalue_fields` the name of the index;
  the value is taken from the mapping.

## Ties

`OrdersTiesByID` is fixed before the connector has seen a column's type. Text ids sort by a collation or bytewise ("10" before "9"), and
neither is `record.CompareIDs`. So the flag needs `ordered_by: id`, which the connector verifies.
