description: >
  Three exports over 60 sources, which share the memory of one node.
  Target: no refusal, and 300,000 rows/s together.
engines: {count: 1, peers: false}
warm_up: 1ms
duration: 20s
groups:
  - {name: export, mode: export, walks: 3, queries: {"custodian:alice": 1}}
