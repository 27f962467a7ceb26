description: >
  Readers on three nodes beside a scan, on a link of 5 Mbit/s.
  Target: every page is served.
federation:
  source_count: 1
  min_round_trip: 150ms
  max_round_trip: 150ms
  defaults: {field_pushdown: {text: none}, link: {megabits_per_second: 5}}
engines: {count: 3}
warm_up: 1ms
duration: 30s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: scan, walks: 1, queries: {"text:zebra": 1}}
  - {name: readers, walks: 3, think_time: {min: 1s, max: 3s}, queries: {"custodian:bob": 1}}
