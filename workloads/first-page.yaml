description: >
  First pages when every source has matches.
  Target: one round trip.
engines: {count: 4, cores: 4}
groups:
  - name: first-pages
    mode: first_pages
    walks: 1000
    think_time: {min: 2s, max: 10s}
    queries:
      "custodian:$custodian": 6
      "custodian:$custodian time>=2023-01-01": 2
      "custodian:$custodian heron": 1
      "otter -custodian:$custodian": 1
