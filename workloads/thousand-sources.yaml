description: >
  1,000 uneven sources behind 20 gateways, with searches over all of them.
  Target: the p99 of a resume within 1.15x of its floor, at most 2.5 source requests and 4 rows for each one needed.
federation: {preset: random, source_count: 1000, sites: {count: 20}}
seed: 1
engines: {count: 2, cores: 4}
warm_up: 5s
duration: 10s
groups:
  - name: interleave
    walks: 60
    page_count: &length {min: 20, max: 80}
    think_time: &pause {max: 400ms}
    queries: &queries {"custodian:$custodian": 3, otter: 1}
  - {name: newest, order: newest, walks: 40, page_count: *length, think_time: *pause, queries: *queries}
