description: >
  Four sites with two gateways each. One gateway of the farthest site is killed, and later one is frozen.
  Target: no refusal, and for 2 s a p99 of at most 2.5 and 3.5 times the floor.
federation: {source_count: 24, sites: {count: 4, replicas: 2}}
engines: {count: 2, cores: 4}
warm_up: 3s
duration: 14s
groups:
  - {name: pages, walks: 200, queries: {"custodian:$custodian": 1}, think_time: {max: 400ms}}
faults:
  - {at: 2s, for: 3s, action: kill, gateways: [6]}
  - {at: 9s, for: 3s, action: pause, gateways: [7]}
