description: >
  Every page of the interleave needs 10 rows of a source that sends only replies of 1.6 MB, and is alone at its site. The load rises
  until that site refuses pages. Pass --timeline to see where.
federation:
  source_count: 6
  defaults: {encodings: []}
  overrides: [{indexes: [2], set: {fixed_page_size: true, max_page_size: 200, mean_row_bytes: 8000, http2: true, cursor_style: decimal}}]
  sites: {count: 6, cores: 2, embed_links: true}
seed: 1
engines: {count: 2, cores: 2}
warm_up: 2s
duration: 14s
groups:
  - {name: interleave, walks: 1200, rate: 100, final_rate: 800, start_page: 3, variants: 100, queries: {"custodian:$custodian": 1}}
