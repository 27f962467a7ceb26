description: >
  A scan beside a reader while the latency of their source rises by 30 ms.
  Target: the time of a scan page grows no more than the round trip.
federation:
  source_count: 1
  min_round_trip: 100ms
  max_round_trip: 100ms
  defaults: {field_pushdown: {text: none}, max_page_size: 100}
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 30s
attempt_timeout: 60s
page_timeout: 60s
groups:
  - {name: scan, walks: 1, think_time: {min: 1s, max: 2s}, queries: {"text:zebra": 1}}
  - {name: small, walks: 1, page_size: 5, queries: {"custodian:bob": 1}}
faults:
  - {at: 8s, source_fault: {kind: slow, delay: 30ms}, sources: [0]}
