description: >
  The engine's filter keeps half the rows.
  Target: one round trip, at most 2 rows fetched for each row needed.
federation:
  defaults: {field_pushdown: {text: none}}
engines: {count: 4, cores: 4}
groups:
  - name: pages
    walks: 500
    start_page: 10
    queries: {"text:heron": 3, "text:heron custodian:$custodian": 1}
    variants: 4
