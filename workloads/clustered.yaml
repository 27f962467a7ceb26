description: >
  The engine's filter keeps runs of 500 rows that are 32,000 rows apart.
  Target: no scan stalls the walk.
federation:
  defaults: {field_pushdown: {text: none}}
engines: {count: 4, cores: 4}
groups:
  - name: scans
    walks: 24
    start_page: 10
    queries: {"text:walrus": 3, "text:walrus time>=2023-01-01": 1}
