description: Sources that differ in size, paging, cursors, pushdown, service time and link, with a mix of filters.
federation: {preset: mixed}
engines: {count: 4, cores: 4}
groups:
  - name: pages
    walks: 2000
    start_page: 10
    think_time: {min: 2s, max: 10s}
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian heron": 2
      "amount>=1000 (status:open OR format:pdf)": 1
      otter: 1
  - name: scans
    walks: 40
    start_page: 10
    think_time: {min: 2s, max: 10s}
    queries: {zebra: 1}
