description: Pages of 10 rows.
engines: {count: 4, cores: 4}
groups:
  - name: pages
    walks: 1000
    start_page: 10
    page_size: 10
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
