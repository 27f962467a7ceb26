description: >
  Large and small pages while the latency of their source rises by 30 ms.
  Target: the p99 within 1.15x of the new round trip.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {mean_row_bytes: 1000}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 30s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: large, walks: 300, order: newest, think_time: {min: 1s, max: 2s}, queries: {"custodian:alice": 1}}
  - {name: small, walks: 10, page_size: 5, think_time: {min: 500ms, max: 1500ms}, queries: {"custodian:bob": 1}}
faults:
  - {at: 8s, source_fault: {kind: slow, delay: 30ms}, sources: [0]}
