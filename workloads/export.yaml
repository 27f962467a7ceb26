description: >
  The export of one query, with source pages of 1,000. A page here is the rows between two checkpoints.
  Target: at least 100,000 rows/s.
engines: {count: 1}
groups:
  - name: export
    mode: export
    walks: 1
    queries: {"custodian:alice": 1}
