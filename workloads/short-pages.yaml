description: A fifth of the replies are short, and one in 50 is empty.
federation:
  defaults: {short_page_fraction: 0.2, empty_page_fraction: 0.02}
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
