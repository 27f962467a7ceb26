description: >
  A pushed filter, 5,000 walks with think time, at three depths.
  Target: p99 at most 320 ms; pages 2,000 and 100,000 within 5% of page 10.
engines: {count: 4, cores: 2}
warm_up: 8s
groups:
  - name: page-10
    walks: 3000
    start_page: 10
    think_time: &think_time {min: 2s, max: 10s}
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
  - name: page-2000
    walks: 1000
    start_page: 2000
    think_time: *think_time
    queries: {"custodian:$custodian": 1}
    variants: 8
  - name: page-100000
    walks: 1000
    start_page: 100000
    think_time: *think_time
    queries: {"custodian:$custodian": 1}
    variants: 1
