description: >
  First pages when 3 of 60 sources have matches.
  Target: two round trips.
federation:
  defaults: {row_count: 0}
  overrides:
    - {every: 20, set: {row_count: 100000000}}
engines: {count: 4, cores: 4}
groups:
  - name: first-pages
    mode: first_pages
    walks: 1000
    think_time: {min: 2s, max: 10s}
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
