# 60 sources whose cursors do not fit in a token at once. The samples of every release depend on these rows.
source_count: 60
defaults: {row_count: 150, mean_row_bytes: 250, max_page_size: 40, cursor_bytes: 120, sortable: false}
overrides:
  - {every: 2, set: {field_pushdown: {text: none, subject: none, title: none}}}
  - {every: 5, set: {ordered_by_id: true}}
  - {every: 9, set: {cursor_style: offset}}
  - {every: 11, set: {sortable: true}}
