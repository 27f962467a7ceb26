description: Sources that ignore the limit and always serve 100 rows.
federation:
  defaults: {fixed_page_size: true, max_page_size: 100}
engines: {count: 4, cores: 4}
groups:
  - name: pages
    walks: 500
    start_page: 10
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
