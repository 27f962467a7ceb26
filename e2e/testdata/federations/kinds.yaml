# One source of each class, cursor type and kind of paging. The samples of every release depend on these rows.
source_count: 24
defaults: {row_count: 2500, mean_row_bytes: 250, max_page_size: 200, field_pushdown: {text: none, subject: none, title: none}}
overrides:
  - {indexes: [12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23], set: {field_pushdown: {text: none, subject: none, title: none, time: none}}}
sources:
  - {name: seekable, max_page_size: 1000, row_count: 8000}
  - {name: seekable-offset, cursor_style: offset, max_page_size: 100}
  - {name: seekable-fixed, fixed_page_size: true, max_page_size: 50, row_count: 1500}
  - {name: seekable-short, short_page_fraction: 0.3, empty_page_fraction: 0.1, cursor_style: hex}
  - {name: seekable-ties, tie_rows: 300, tie_interval: 700}
  - {name: seekable-shuffled-ties, tie_rows: 20, shuffled_ids: true, cursor_style: decimal, cursor_bytes: 8}
  - {name: seekable-untimed, missing_time_fraction: 0.3}
  - {name: seekable-coarse, time_range: coarse, field_pushdown: {time: inexact, text: inexact, custodian: inexact}, day_count: 40}
  - {name: seekable-descending, descending: true, ordered_by_time: true}
  - {name: seekable-keyset, engine: {cursor_type: keyset}}
  - {name: seekable-projection, engine: {projection: true}, time_unit: 24h, day_count: 100}
  - {name: seekable-long-shuffled-ties, tie_rows: 450, shuffled_ids: true, mint_cursors: true}
  - {name: ordered, ordered_by_id: true, max_page_size: 1000, row_count: 8000}
  - {name: ordered-offset, ordered_by_id: true, cursor_style: offset, tie_rows: 70}
  - {name: ordered-fixed, ordered_by_id: true, fixed_page_size: true, max_page_size: 50, row_count: 1500}
  - {name: ordered-by-time, ordered_by_time: true, tie_rows: 40, tie_interval: 90}
  - {name: ordered-keyset, ordered_by_id: true, engine: {cursor_type: keyset}}
  - {name: unordered, max_page_size: 1000, row_count: 8000}
  - {name: unordered-offset, cursor_style: offset, shuffled_ids: true, tie_rows: 70}
  - {name: unordered-fixed, fixed_page_size: true, max_page_size: 50, row_count: 1500, cursor_style: raw, cursor_bytes: 24}
  - {name: unordered-fixed-offset, fixed_page_size: true, max_page_size: 100, cursor_style: offset}
  - {name: unordered-short, short_page_fraction: 0.3, empty_page_fraction: 0.1, cursor_style: base64url, mint_cursors: true}
  - {name: unordered-untimed, missing_time_fraction: 0.3, descending: true}
  - {name: unordered-keyset, shuffled_ids: true, engine: {cursor_type: keyset}}
