description: >
  5,000 scans that keep 1 row in 500, on one node.
  Target: resident memory within memory_limit; throughput holds; the excess gets a quick 503.
federation:
  defaults: {field_pushdown: {text: none}}
  engine: {memory_limit: 512MiB}
engines: {count: 1, cores: 8}
groups:
  - name: scans
    walks: 5000
    start_page: 10
    queries: {"text:zebra": 3, "text:zebra time>=2023-01-01": 1}
