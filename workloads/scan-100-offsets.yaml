description: >
  The engine's filter keeps 1 row in 500; source pages of 100 with offset cursors.
  Target: p99 at most 700 ms.
federation:
  defaults: {field_pushdown: {text: none}, max_page_size: 100, cursor_style: offset}
engines: {count: 4, cores: 4}
groups:
  - name: scans
    walks: 24
    start_page: 10
    queries: {"text:zebra": 3, "text:zebra time>=2023-01-01": 1}
