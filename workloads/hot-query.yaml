description: Every walk pages through the same query on the same three sources.
engines: {count: 4, cores: 4}
groups:
  - name: pages
    walks: 1000
    start_page: 10
    source_count: {min: 3, max: 3}
    queries: {"custodian:alice": 1}
    variants: 1
