description: >
  Readers beside two exports on a link of 20 Mbit/s.
  Target: the median page within 1.5x of its time without the exports.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {link: {megabits_per_second: 20}}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 30s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: readers, walks: 3, think_time: {min: 500ms, max: 1500ms}, queries: {"custodian:bob": 1}}
  - {name: export, mode: export, walks: 2, queries: {"custodian:alice": 1}}
