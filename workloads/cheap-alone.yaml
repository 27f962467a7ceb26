description: The reference for cheap-beside-scans, with the same cheap pages and no scans.
federation:
  defaults: {field_pushdown: {text: none}}
engines: {count: 1, cores: 4}
groups:
  - name: cheap
    walks: 200
    start_page: 10
    queries: {"custodian:$custodian": 1}
