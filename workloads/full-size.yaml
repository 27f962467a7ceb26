description: >
  200 nodes, 1,000 uneven sources at 20 sites with two gateways each, and 20,000 walks that pause between pages.
  For a tenth of it, pass --walks 2000 --set engines.count=20
  --set federation.source_count=100 --set federation.sites.count=2.
federation: {preset: random, source_count: 1000, seed: 903, defaults: {encodings: []}, sites: {count: 20, replicas: 2, cores: 2, embed_links: true}}
seed: 901
engines: {count: 200, cores: 1}
warm_up: 10s
duration: 15s
groups:
  - {name: interleave, walks: 16000, start_page: 5, variants: 8, think_time: &pause {min: 10s, max: 30s}, queries: &queries {"custodian:$custodian": 1}}
  - {name: newest, order: newest, walks: 4000, start_page: 5, variants: 8, think_time: *pause, queries: *queries}
