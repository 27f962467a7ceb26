description: >
  5,000 first pages at once, on one node.
  Target: resident memory within memory_limit; throughput holds; the excess gets a quick 503.
federation:
  engine: {memory_limit: 512MiB}
engines: {count: 1, cores: 8}
groups:
  - name: first-pages
    mode: first_pages
    walks: 5000
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
