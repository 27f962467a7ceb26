description: >
  Nodes are killed, paused and restarted while sources flap. Run it with --history, and check the history.
  Target: no broken promise.
federation:
  preset: mixed
  defaults: {row_count: 600}
  engine: {source_timeout: 2s}
engines: {count: 4, cores: 2}
duration: 20s
attempt_timeout: 5s
groups:
  - {name: strict, walks: 200, replay_fraction: 0.2, queries: &queries {"custodian:$custodian": 3, zebra: 1}}
  - {name: small-pages, walks: 100, page_size: 7, replay_fraction: 0.2, queries: *queries}
  - {name: incomplete, walks: 200, allow_incomplete: true, queries: *queries}
  - {name: newest, walks: 50, order: newest, allow_incomplete: true, queries: *queries}
faults:
  - {at: 1s, for: 3s, action: kill, engines: [0]}
  - {at: 5s, for: 3s, action: pause, engines: [1]}
  - {at: 10s, action: restart, engines: [2]}
  - {at: 14s, for: 1s, action: kill, engines: [0, 1, 2, 3]}
  - {at: 2s, for: 1s, every: 6s, source_fault: {kind: unreachable}, sources: [3, 17]}
  - {at: 4s, for: 3s, every: 9s, source_fault: {kind: slow}, sources: [8]}
  - {at: 0s, for: 10s, source_fault: {kind: cut_body, probability: 0.1}, sources: [21, 40]}
