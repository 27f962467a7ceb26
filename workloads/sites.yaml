description: >
  The federation and the searches of uneven.yaml, behind 10 gateways.
  Target: the p99 of a resume within 1.15x of one round trip plus the sources' service time.
federation: {preset: random, source_count: 60, sites: {count: 10}}
seed: 1
engines: {count: 2, cores: 4}
warm_up: 3s
duration: 8s
groups:
  - {name: interleave, order: interleave, walks: 100, random_searches: true, page_count: &length {min: 5, max: 40}, think_time: &pause {max: 400ms}}
  - {name: newest, order: newest, walks: 40, random_searches: true, page_count: *length, think_time: *pause}
  - {name: oldest, order: oldest, walks: 20, random_searches: true, page_count: *length, think_time: *pause}
