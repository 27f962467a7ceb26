# The memory of concurrent exports

## Problem
Three exports over 60 sources got 503s, stalled for 12 s, and delivered 74,000 rows/s together (`workloads/three-exports.yaml`).
The first export sized its replies for the whole class. When its share fell, all its streams paused, and the merge fetched the sources
one at a time, a round trip each. Read-ahead could also fill the class, which left nothing for a needed reply.

## Changes
Rows/s of three exports, in one run of 12 to 20 s each on a shared machine. Each row includes those above it.

| Change | Rows/s |
| --- | --- |
| the new scheduler only | 88,000, with refusals |
| read-ahead stays below the class's capacity; replies are sized by latency | 34,000, no refusal, stalls of 13 s |
| an export starts small, and a falling share shrinks its replies instead of pausing its streams | 169,000 |
| a stream asks for its next reply without waiting for the merge's demand | 195,000 |
| half of the share is divided by latency and half equally; no allowance for buffers | 239,000 |
| delivered rows are freed at each checkpoint, and a source is budgeted 1.75 replies | 267,000 to 288,000 |

Dividing none, a quarter, half and three quarters by latency gave 187,000, 217,000, 239,000 and 240,000. Three smaller replies for each
source gave 182,000. Budgets of 1.5, 1.6, 1.7 and 1.8 replies gave 200,000, 242,000, 267,000 and 267,000.

The target of 300,000 is missed. The bound is memory: a fifth of the default `memory_limit` holds about 150,000 rows, and a round trip
takes 190 ms on average. Capping a single export at half of the read-ahead cost 54% more requests, and was undone. It delivers 212,000
rows/s, against 186,000 for `4153d1c` in a run side by side.
