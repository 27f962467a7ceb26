description: >
  A pushed filter, 5,000 walks with no think time.
  Target: p99 at most 345 ms and no refusal; at most 6 source requests, 55 rows and 500 µs of engine CPU a page.
engines: {count: 8, cores: 4}
warm_up: 8s
groups:
  - name: pages
    walks: 5000
    start_page: 10
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
