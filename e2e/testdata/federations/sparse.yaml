# Seekable sources that do not end on a sampled page, so that a release lists its rows in the bookmark. The samples of every
# release depend on these rows.
source_count: 4
defaults: {row_count: 12000, mean_row_bytes: 250, field_pushdown: {text: none, subject: none, title: none}}
sources:
  - {name: opaque}
  - {name: offset, cursor_style: offset, tie_rows: 2}
  - {name: keyset, engine: {cursor_type: keyset}}
  - {name: inexact, descending: true, ordered_by_time: true, field_pushdown: {time: inexact}}
