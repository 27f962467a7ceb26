description: Searches of 1 to 5 sources, of which a few are far more popular than the rest.
engines: {count: 4, cores: 4}
groups:
  - name: pages
    walks: 500
    start_page: 10
    source_count: {min: 1, max: 5}
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
