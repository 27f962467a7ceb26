description: >
  The cost of a page when the cursors are offsets.
  Target: at most 6 source requests, 60 rows and 500 µs of engine CPU a page.
federation:
  defaults: {cursor_style: offset}
engines: {count: 4, cores: 4}
groups:
  - name: pages
    walks: 2500
    start_page: 10
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
