# 150 small sources, whose searches need a catalog. The samples of every release depend on these rows.
source_count: 150
defaults: {row_count: 60, mean_row_bytes: 250, max_page_size: 40, cursor_bytes: 24}
overrides:
  - {every: 2, set: {field_pushdown: {text: none, subject: none, title: none}}}
  - {every: 3, set: {cursor_style: offset}}
  - {every: 7, set: {tie_rows: 15}}
  - {indexes: [1, 13, 25], set: {pushdown: none, ordered_by_id: true}}
  - {indexes: [5, 9, 17], set: {field_pushdown: {time: none}}}
  - {indexes: [4, 5, 21], set: {fixed_page_size: true, max_page_size: 20}}
  - {indexes: [8, 9, 11], set: {missing_time_fraction: 0.2}}
  - {indexes: [10, 17], set: {short_page_fraction: 0.3}}
  - {indexes: [2], set: {row_count: 0}}
  - {indexes: [16, 29], set: {row_count: 600}}
