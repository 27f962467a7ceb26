description: >
  Order newest when one source's rows arrive in bursts of 200.
  Target: two round trips.
federation:
  overrides:
    - {indexes: [7], set: {burst_rows: 200}}
engines: {count: 4, cores: 4}
warm_up: 8s
groups:
  - name: newest
    walks: 200
    start_page: 10
    order: newest
    queries: {"*": 1, heron: 1}
