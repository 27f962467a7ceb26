description: >
  1% packet loss on every link.
  Target: p99 at most 650 ms with 15% more source requests.
federation:
  defaults: {link: {loss_percent: 1}}
engines: {count: 4, cores: 2}
warm_up: 8s
groups:
  - name: pages
    walks: 5000
    start_page: 10
    think_time: {min: 2s, max: 10s}
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
