description: >
  An export of rows of 4 KB over a link of 100 Mbit/s.
  Target: 2,500 rows/s, which keeps the link 80% busy.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {mean_row_bytes: 4000, link: {megabits_per_second: 100}}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 30s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: export, mode: export, walks: 1, queries: {"custodian:alice": 1}}
