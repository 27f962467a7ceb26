description: >
  A scan of rows that arrive in bursts during office hours, so that most ranges of time are empty.
  Target: at most twice the 250 requests a page of a reader that follows the source's cursors.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {field_pushdown: {text: none}, max_page_size: 100, row_count: 1000000, office_hours: true, burst_rows: 500}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 15s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: scan, walks: 1, queries: {"text:zebra": 1}}
