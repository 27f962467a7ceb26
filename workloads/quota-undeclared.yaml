description: >
  A scan of a source that answers 429 above 10 requests/s, which the engine is not told.
  Target: every page is served, at 500 or more scanned rows/s.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {field_pushdown: {text: none}, max_page_size: 100, requests_per_second: 10}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 30s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: scan, walks: 1, queries: {"text:otter": 1}}
