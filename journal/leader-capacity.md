# Where one leader stops being enough

The leader needs 0.2 cores at 1,000 workers and 0.35 with 400,000 sites as well; it falls behind between 3,000 and 5,000 workers, and from about 800,000 sites a snapshot can cost it the leadership.

## Method

`bin/simulate leader-capacity --workers W --sites S --partitions P` runs production coordinators, workers, shards and
site clients with default settings, ten failure domains and batches of 1 s. Each site sends one frame a second. A frame has one
record, since the leader sees only its ids. After a warm-up, the real CPU time of each action of a coordinator is measured and
also added to the simulated time of its thread. So an overloaded leader delays batches and heartbeats, as it would in a process.

| Option | Why not, or why |
|---|---|
| Stub workers that invent reports | Cheaper, but the figures would depend on how well the stubs imitate inventories, checkpoints and attempts. Not built. |
| Only count CPU time | Shows when a core is full, and would have missed the lost leadership below, which happens at 0.43 cores. |
| **Real workers, and CPU time fed back** | Chosen. A simulated second at 1,000 workers takes 6 to 10 s; 5,000 workers fit a heap of 28 GB. |

The figures include protobuf coding and the simulator's sockets. They exclude system calls, TLS and garbage collection, and are
therefore a lower bound: the real leader of 300 workers used about half a core ([scaling.md](../docs/scaling.md)), four times the
figure here. On the other hand all nodes share one thread, so the leader's caches are always cold.

## Results

One run each, of 6 to 15 simulated seconds, on an 8-core AMD EPYC virtual machine, at `5c2d039` or `ba1f749` unless marked. Up to
two ran at once. *Cut to plan* includes the round of polls and the Raft commit. Times are the median and the maximum in
milliseconds.

| Workers | Sites | Partitions | Event loop, cores | Longest action | Cut to plan | Cut to publication | Keeps up |
|---:|---:|---:|---:|---:|---:|---:|---|
| 10 | 40,000 | 1,000 | 0.02 | 13 | 12, 38 | 45, 66 | yes |
| 100 | 40,000 | 1,000 | 0.04 | 17 | 28, 43 | 83, 315 | yes |
| 300 | 40,000 | 1,000 | 0.12 | 55 | 64, 210 | 160, 516 | yes |
| **1,000** | 40,000 | 1,000 | 0.19 | 57 | 188, 236 | 405, 735 | yes |
| 1,000, one killed | 40,000 | 1,000 | 0.22 | 54 | 190, 370 | 411, 677 | yes |
| 3,000 (`9699337`) | 120,000 | 3,000 | 0.57 | 156 | 621, 733 | 965, 1,683 | barely: 7 batches in 8 s |
| 5,000 | 200,000 | 5,000 | 0.69 | 251 | 1,089, 1,122 | 3,144, 3,244 | no: 3 batches in 6 s |
| 10 | **400,000** | 1,000 | 0.16 | 189 | 77, 204 | 132, 321 | yes |
| **1,000** | **400,000** | 1,000 | 0.35 | 169 | 218, 299 | 477, 678 | yes |
| 100 | 600,000 | 1,000 | 0.36 | 321 | 121, 345 | 274, 707 | yes |
| 100 | 800,000 | 1,000 | 0.35 | 241 | 99, 265 | 227, 522 | yes |
| 10 | 800,000 | 1,000 | 0.43 | 450 | | | no: leadership lost |
| 100 (`9699337`) | 1,600,000 | 1,000 | 0.83 | 665 | | | no: leadership lost |

The Raft and disk threads added at most 0.04 cores. Repeated runs differ by up to 50%, so neighbouring rows can be out of order.
Above 250,000 frames (`max_batch_runs`), a second has several batches.

- **Workers** cost about 0.17 ms a second each. The profile at 1,000 and 3,000 workers is flat, and has the same shape. Latency is the
  limit, not CPU: a round of polls takes about 0.2 ms per worker, and at 5,000 workers it exceeds the batch interval.
- **Sites** cost about 0.4 µs per frame; at 1.6 million, 78% of the samples are in `SequenceIndex.insertRun`. The limit is the longest
  action, because heartbeats pass through the same event loop and the election timeout is 400 ms. From 200 workers on, that timeout
  is 2 ms per worker. A small cluster with more than 400,000 sites should raise `metadata_leader_timeout_millis`.

## The snapshot's pause

The longest action at 400,000 sites is the one that writes a snapshot. The export of the sequence index built a `TreeMap` for every
stream, only to read its one interval. Without that (`5c2d039`), in three alternating pairs of runs with 10 workers:

| | Longest action, ms | Event loop, cores |
|---|---|---|
| Before | 256, 357, 224 | 0.17, 0.24, 0.16 |
| After | 170, 215, 189 | 0.15, 0.19, 0.16 |

Writing the snapshot on another thread needs a copy-on-write index, and was not built.

## Work that is not linear

Found by reading the code. None of it showed in the profiles at 3,000 workers, which had no failure.

| Where | Size | When |
|---|---|---|
| `MapLauncher` sends all routes to every mapper, encoded once since `2137fc6` | workers × (workers + partitions) bytes; about 20 MB at 1,000 of each, by estimate | a retry, or a change of attempts |
| `AttemptPlacer` considers every worker for a partition | partitions × workers | until the first release |
| `WorkerRegistry.chooseAdditionalHolders` ranks every worker | partitions × workers | once per round of checkpoints, 30 s |

With one of 1,000 workers killed, the routes did not lengthen the longest action.
