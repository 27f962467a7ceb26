description: >
  The engine's filter keeps 1 row in 500; source pages of 1,000.
  Target: p99 at most 390 ms, 1.6 rows fetched for each row needed, 25 ms of CPU a page.
federation:
  defaults: {field_pushdown: {text: none}}
engines: {count: 4, cores: 4}
groups:
  - name: scans
    walks: 24
    start_page: 10
    queries: {"text:zebra": 3, "text:zebra time>=2023-01-01": 1}
