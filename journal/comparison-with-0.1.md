# The comparison with 0.1 on 32 cores

The reference workload takes 0.92 times 0.1's CPU and 53% of its disk bytes; hundreds of workers and a restart of all nodes got worse.

"0.1" is `d602759` with the newer benchmark harness. Each series ran on one otherwise idle 32-core virtual machine, with the versions alternating. Every run was exact.
The criterion, fixed beforehand, was the ratio of the medians of the nodes' cores: at most 1.05 with 0.1% of resends, and 1.15 with 4%.

```sh
bin/tally bench benchmarks/workloads/tuvara.json --json --override '{"retransmit_share": 0.001, "phases": [
  {"duration_s": 22.5, "records_per_s": 4000000, "subscriber_order": "sweep", "warmup": true},
  {"duration_s": 12.5, "records_per_s": 2000000, "warmup": true},
  {"duration_s": 45, "records_per_s": 2000000}]}'
bin/tally bench benchmarks/workloads/restart-all.json --json
```

The measured 45 s contain much of the JIT compilers' work, which ends, and less than one cycle of checkpoints or ledger merges.

| series | resends | 0.1, cores | new, cores | ratio of medians | new: disk; network bytes per record |
|---|---|---|---|---|---|
| `93eecef` | 0.1% | 2.08, 2.21, 2.32 | 2.40, 2.33, 2.58 | **1.09** | 77; 56 |
| | 4% | 2.51, 2.36, 2.38 | 3.05, 3.19, 3.24 | **1.34** | 79; 58 |
| `6c73c36` | 0.1% | 2.49, 2.33, 3.10 | 2.26, 2.29, 2.92 | 0.92 | 51; 38 |
| | 4% | 2.67, 2.34, 3.10 | 2.80, 2.74, 2.82 | 1.05 | 53; 40 |

The first series missed both limits. Between the two came [rare checkpoints](state-changelog.md), the [cache for comparisons](duplicate-proof.md), cheaper shuffles and the [fix of the class data archive](class-data-archive.md);
they were not timed apart on this machine. The second series is noisy: its host slowed by a third during three of the twelve runs, two of them 0.1's. With 4% of resends, the quietest pair has a ratio of 1.17, so that limit holds by the criterion but without margin.
The coordinators (0.20 against 0.17 cores) and the ledger (0.27 against 0.18) cost more than in 0.1, and the workers less (1.82 against 2.14).

Single runs at `66c09e6`, before the fix of the archive:

| workload | 0.1 | new |
|---|---|---|
| 300 workers: cores; of the workers; leaderships | 5.9; 5.3; 4 | 7.3; 6.5; 11 |
| 1,000 nodes: cores; of the workers; leaderships | 12.3; 11.5; 4 | 16.8; 15.5; 8 |
| restart of all nodes, stall in s | 5.2 | 6.6 |

Each worker's fixed cost rose by about 4 ms a second. A profile of 75 small workers showed no single cause: direct writes took 6.3 of 62 ms a second, the changelog 1.5, and link probes, requests, history marks and comparisons under 1 each.
There was no profile of 0.1 beside it. The extra elections were not diagnosed.
