description: >
  Cheap pages beside scans that saturate the node.
  Target: their p99 within 1.2x of their p99 in cheap-alone.
federation:
  defaults: {field_pushdown: {text: none}}
engines: {count: 1, cores: 4}
groups:
  - name: cheap
    walks: 200
    start_page: 10
    queries: {"custodian:$custodian": 1}
  - name: scans
    walks: 1000
    start_page: 10
    queries: {"text:zebra": 3, "text:zebra time>=2023-01-01": 1}
