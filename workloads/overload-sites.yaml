description: >
  An open loop that rises to several times the capacity of the gateways, which have one core each.
  Target: 85% of the peak is served at any load, and the served pages take at most 1.5 s.
federation: {preset: random, source_count: 150, seed: 903, defaults: {encodings: []}, sites: {count: 3}}
seed: 901
engines: {count: 6, cores: 1}
warm_up: 3s
duration: 15s
attempt_timeout: 12s
page_timeout: 12s
groups:
  - {name: interleave, walks: 12000, rate: 400, final_rate: 2400, start_page: 5, variants: 8, queries: &queries {"custodian:$custodian": 1}}
  - {name: newest, order: newest, walks: 3000, rate: 100, final_rate: 600, start_page: 5, variants: 8, queries: *queries}
