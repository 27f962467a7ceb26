description: >
  A scan of a source with pages of 20, of which one in five is short.
  Target: at most twice the 60 requests a page of a reader that follows the source's cursors.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {field_pushdown: {text: none}, max_page_size: 20, short_page_fraction: 0.2}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 15s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: scan, walks: 1, queries: {"text:otter": 1}}
