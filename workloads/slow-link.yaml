description: >
  A scan over a link of 20 Mbit/s.
  Target: every page is served, with the link 80% busy.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {field_pushdown: {text: none}, link: {megabits_per_second: 20}}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 30s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: scan, walks: 1, queries: {"text:zebra": 1}}
