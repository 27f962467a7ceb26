description: >
  One source of a site sends only replies of 1.6 MB, and the searches that include it overload the site's gateway.
  Target: the searches of the other sources are all served, at a p99 of 1.5x their floor.
federation:
  source_count: 12
  defaults: {encodings: []}
  overrides: [{indexes: [11], set: {fixed_page_size: true, max_page_size: 200, mean_row_bytes: 8000, http2: true}}]
  sites: {count: 1}
seed: 1
engines: {count: 3, cores: 2}
warm_up: 3s
duration: 10s
attempt_timeout: 12s
page_timeout: 12s
groups:
  - {name: others, walks: 1000, rate: 100, start_page: 5, variants: 4, source_count: {min: 2, max: 2}, queries: &queries {"custodian:$custodian": 1}}
  - {name: costly, order: newest, walks: 8000, rate: 50, final_rate: 800, start_page: 5, variants: 4, queries: *queries}
