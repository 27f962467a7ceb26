description: >
  A third of the nodes are killed at peak, behind the balancer.
  Target: p99 at most 700 ms, no wrong page.
engines: {count: 9, cores: 4, balancer: true}
warm_up: 8s
groups:
  - name: pages
    walks: 5000
    start_page: 10
    replay_fraction: 0.02
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
faults:
  - {at: 4s, for: 6s, action: kill, engines: [0, 3, 6]}
