# The relay grid has one relay per row

Two relays per row carry a batch in 3N messages where the first grid took 2N√N; below 50 workers nothing beats the direct shuffle measurably.

## The problem

A direct shuffle sends N² messages per batch, a million at 1,000 workers. A message between two idle JVMs costs 50 to 100 µs, since both ends run it on cold caches.

## Designs

| design | messages per batch, 300 / 1,000 workers | hops | load on one worker |
|---|---|---|---|
| direct | 90,000 / 1,000,000 | 1 | its share |
| every worker relays for its column (until `e921e69`) | 10,000 / 63,000 | 2 | twice its share |
| **a source and a destination relay per row** | 900 / 3,000 | 3 | √N shares on a relay |

The third design concentrates load, which is harmless exactly when messages are the problem, that is, when they are small. So the planner
shortens the rows until a relay carries at most a million records. A row of one worker is the direct shuffle, and the even grid had no range left in which it would win.

A worker's row follows from its position in the member list, alive or not. Grouping only the live ones would shift every row at each failure and open
about 3N new connections during the recovery. Messages describe their own rows, so a relay needs no order from the leader and a slice may overtake its launch.

## Measurements

Direct against row relays, two clusters side by side, 6,667 records/s per worker, 1,000 partitions, blocks of 250 ms. Cores of all workers' event loops; where
there are two figures, they are from two 8-core machines. Every run was exact.

| workers | direct | row relays | visible p99, ms, direct / relays |
|---:|---|---|---|
| 8 | 0.21, 0.34 | 0.22, 0.34 | 1,258 / 1,243; 1,253 / 1,259 |
| 24 | 0.59, 0.78 | 0.56, 0.72 | 1,389 / 1,202; 1,430 / 1,484 |
| 48 | 0.74, 0.90 | 0.71, 0.83 | 1,408 / 1,429; 1,415 / 1,394 |
| 150 | 2.66 | 2.01 | 1,279 / 1,239 |

The gain is within the noise up to 48 workers, where the default switches. At 300 machines the even grid had already
[halved the batch time](scaling-on-separate-machines.md#direct-shuffle-against-the-relay-grid) of the direct shuffle.

The even grid against row relays, 75 workers, alternately on two machines: 1.52 against 1.56 cores, and 2.29 against 2.38. The expected gain of 13 messages a
worker did not show: messages that arrive together share one wake-up, and wake-ups are the cost. At 1,000 workers the two were not run on the
same code, so the choice there rests on the message counts and on 64 connections per worker becoming about four.

## What is left

- Each mapper still emits one section per partition, empty ones too, so workers handle ranges × partitions sections per batch: a million at 1,000 workers.
- Each mapper's message repeats the 20 KB of routes, although its relay reads only the first copy. That is 20 MB/s at 1,000 workers.
- The leader sends the routes to every mapper when they change. `2137fc6` encodes them once instead of once per worker.
