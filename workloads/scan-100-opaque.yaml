description: >
  The engine's filter keeps 1 row in 500; source pages of 100 with opaque cursors.
  Target: p99 at most 2.3 s.
federation:
  defaults: {field_pushdown: {text: none}, max_page_size: 100}
engines: {count: 4, cores: 4}
groups:
  - name: scans
    walks: 48
    start_page: 10
    queries: {"text:zebra": 3, "text:zebra time>=2023-01-01": 1}
