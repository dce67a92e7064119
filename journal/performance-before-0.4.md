# Performance before release 0.4

This was the page of figures until release 0.4, with the targets that were set then.

The reference (Tuvara) workload, 2 million records/s from 40,000 sites for 90 million subscribers, runs on 2.2 cores
with a send-to-visible p99 of 1.2 s. [Another entry](scaling-figures.md) has the figures for hundreds of workers.
Only the next section was measured with 0.3.0. The others are from builds up to commit cb435ba5, called "current" there, and mark their missed targets.

## One machine

The two versions ran alternately on 32 cores, and every run had exact totals. Each figure is the median of three runs, with the worst in parentheses; see the [method](#method).

| measure | 0.3.0 | cb435ba5 |
|---|---|---|
| cores, all roles | 2.20 (2.40) | 2.32 (2.49) |
| acknowledgement p99, ms | 71 (72) | 71 (74) |
| send-to-visible p99, ms | 1,175 (1,203) | 1,195 (1,231) |
| bytes per record to disk | 47 (47) | 47 (47) |
| bytes per record between nodes | 38 (38) | 38 (38) |
| time without a new batch after a worker is killed, s | 1.4 (1.4) | 1.4 (1.4) |
| after the leader is killed, s | 1.1 (1.1) | 1.1 (1.2) |
| after a restart of every node, s | 6.9 (7.8) | 7.5 (8.1) |
| longest time without an acknowledgement in those runs, s | 2.7 (2.7): **slower** | 1.5 (1.6) |

The host's load varied; at equal load, 0.3.0 takes [up to 7% more CPU](cost-of-the-fixes.md). [Longer blocks](cpu-per-record.md) save CPU at the cost of later acknowledgements.

## Overload

Seven nodes share 2 CPUs and are offered about twice what they can publish, while a worker pauses for 2.5 s every 20 s (`overload-pauses.json`). The ranges are over four runs,
all exact, of a build that still recovered from lineage; [the journal](admission.md) lists them.

| measure | result | target |
|---|---|---|
| records visible in each 20 s | 3.1 to 6.4 million/s, by machine; never below 73% of the run's best 20 s | 80% of the capacity |
| longest stall | 4.0 to 5.0 s | 4 s: **missed** |
| acknowledgement to visibility | 5.9 to 6.3 s | 6 s: **missed** |
| records mapped per record of input | 1.0 | 2 |
| first batch from a cold start, two runs | 12 s | 4 s: **missed** |

Without pauses, the highest rate there is 9 to 25% below 0.1's, and a cold start is slower than 0.1's.

## Peak and Flink

These figures are those of release 0.1.0, and have not been measured again. `benchmarks/peers/compare.sh 3` runs both engines in turn on CPUs 0 to 15 with 90 million keys and Zipf exponent 0.8. Tallystream takes
1,000-record frames at an offered 21 million records/s, and its figures include ingest, three synced copies and the ledger. Flink runs
unthrottled with an in-process source and none of those.

| engine | million records/s | records per CPU-second | visible p99, ms |
|---|---|---|---|
| Flink, heap state and changelog, 1 s checkpoints | 10.7, 9.6, 9.0 | 745,000, 669,000, 623,000 | not measured |
| Flink, heap state, 10 s checkpoints | 13.0, 9.0, 7.8 | 899,000, 704,000, 614,000 | not measured |
| Tallystream 0.1.0, `peak.json` | 21.1, 21.0, 21.0 | 2,616,000, 2,419,000, 2,536,000 | 1,922, **2,149**, 1,884 |

Its median is 2.8 times the efficiency of Flink's best run (target 3.5, **missed**). **That rate needs a disk that sustains 1.1 GB/s.** On other machines of the same size it missed the p99 of 2 s in three runs of three,
and one of them carried 14 million records/s. A disk that sustains 0.5 GB/s carried 12 million.

## Several machines

Six machines carry 20 million records/s for five minutes, but **not at a steady p99 of 2 s**. Thirty level off at 85 million, against a target of 100.
Each row is one run with TLS, 90 million keys, default settings and the ledger's standby, which 0.1 lacks. Bytes are per record, and cores are the nodes' total.

| machines, and million records/s offered | visible p99, s | cores | bytes to disks | bytes between machines | target |
|---|---|---|---|---|---|
| 6 of 8 cores, 2, `tuvara-realistic.json` | 1.22 | 3.56 | 55 | 41 | 2.5 cores, 48 and 38 bytes: **missed** |
| the same with 0.1 | 1.16 | 3.08 | 102 | 73 | |
| 6 of 8 cores, 20 for five minutes, by minute | 10.7, 1.7, 1.7, 34, 6.9 | 13.4 | 46 | 35 | 2 s: **missed** in three minutes |
| the same with `ledger_shards_per_node = 5` | 2.8, 1.8, 2.3, 1.7, 1.8 | 15.3 | 47 | 35 | 2 s: **missed** in two minutes |
| 0.1 with six shards, 17 for 15 s, two runs | 1.6 and 3.5 | 9 to 11 | | | |
| 30 of 4 cores, 65 for two minutes, by minute | 8.7, 2.1 | 36 to 40 | 40 | 36 | 100 million/s at 2 s: **missed** |

- **Disks and links.** At 20 million/s, each machine wrote 160 MB/s and received 150 MB/s. At 65 million/s, each wrote about 80 MB/s and received about 100, and those with a ledger node up to twice that. The disks could write 0.6 to 1.6 GB/s, and the links carried 200 to 370 MB/s.
- **The limit** of six machines is not CPU, of which they use 3 to 5 cores each. The median stayed near or below 1 s, and the cause of the tail was not isolated. Busy ledger nodes are taken for failed ones: shards moved 20 and 62 times. Thirty machines are limited by CPU, of which the network tunnel took 1.1 cores each.
- A burst from 2 to 10 million records/s on six machines has an acknowledgement p99 of 138 ms (target 300).
- One connection sends 2 million records/s beside 1.3 million from other sites, with an acknowledgement p99 of 104 ms, or 561 ms at a round trip of 30 ms.

Only the manifests were checked in these runs. An earlier five-minute run had exact totals over 6.4 billion records, but a p99 of up to 61 s. The feed and the checker had their own machines, and the checker's reads
cost about 0.3 cores. [The journal](peak-rate.md) has the method and each change's gain.

## Three data centres

Twelve shared 8-core machines in three centres 10 ms apart ran 12 workers and 6 ledger nodes, with TLS and 40,000 sites. Each figure is from one run, at a rate that lasted 20 to 60 s.
The [journal](three-data-centres.md) has every run, and says which were checked.

| Keys | Result |
|---|---|
| 90 million | A visible p99 of 1.7 s at 20 million records/s. At 30 million, the p99 is 36 s. Losing the leader's centre at 10 million stalls billing for 2.3 s. |
| 1 billion | A p99 of 2.8 s at 10 million records/s. Of 20 million, it carries 18.8. A returning centre stalls billing for about 20 s. |

## Losing a machine

Six 8-core machines with TLS, 40,000 sites and 90 million keys, unless a row says otherwise. The lost machine has the leader, a ledger node and a worker, and falls silent just before a batch is committed.
A stall includes the batch interval of 1 s, and percentiles include the faults. [The journal](machine-loss.md) has the method and every run.

| fault | result | target |
|---|---|---|
| loss at 7 million records/s, worst of three | stall 2.4 s; p99 over the next 30 s 3.5 s; slowest record 8.8 s; exact totals | 2, 2 and 3.5 s: **missed** |
| its standbys are rebuilt | 52 s, the last 22 s without input | 60 s |
| the machine returns | no stall above 1.4 s | 1.5 s |
| a machine's disk hangs, or falls to 20 MiB/s, at 2 million records/s | p99 1.4 s from 15 s on | 2 s |
| a period of 90 million subscribers is closed at 2 million records/s | p99 1.8 s; with a loss meanwhile 2.9 s | 2.5 s: **missed** with the loss |
| one of three 4-core machines from `cluster init` is destroyed at 500,000 records/s | stall 2.5 s; exact totals | billing continues |
| `soak.json` for 20 minutes on 8 cores: 27 lone faults of workers and coordinators | longest stall 1.8 s | at most 5% above 2 s |

## Bytes and recovery

The ledger stores each partition's [changelog](state-changelog.md), so a lost partition is read from it and checkpoints are rare. Other sinks still recover from lineage.
Each figure is one run at 2 million records/s with 90 million keys.

| measure | from lineage | from the ledger | target |
|---|---|---|---|
| bytes per record to disk, on one 8-core machine | 69.6 | 47.3 | 45: **missed** |
| stall after `kill -9` of one of six 4-core machines, with its ledger node, s | | 1.4 | |
| stall when the only ledger node loses its disk, s | 8.9 | 20.7: **slower** | |
| lookup p99 beside scans on 8 cores, ms | 175 | 222: **slower** | |

On six machines with the realistic feed, 32 of 56 bytes to disk are blocks, 16 the ledger and its standby, and 6 checkpoints.

## Other workloads

Cores on one 8-core machine, alternated with 0.1. Each figure is one run; compare only within a row.

| workload | current | 0.1 |
|---|---|---|
| reference | 2.42, 2.46 | 2.58, 2.63 |
| uniform keys | 1.65 | 2.26 |
| hot keys | 1.79, 2.87 | 2.11, 3.51 |
| random ids | 2.54 | 3.24 |
| a few heavy senders | 2.38 | 2.93 |
| one sender | 1.11 | 1.53 |
| `period-totals` | 2.87, 3.39 | 3.15, 4.04 |
| HTTP ingest | 2.55 | 2.50 |
| 100,000 one-record frames/s: **slower** | 3.06, 2.98, 4.05, 4.15 | 2.53, 2.60, 3.51, 3.79 |
| idle feed (target 0.2, **missed**) | 0.66, 0.63 | 0.60, 0.64 |

Kafka and PostgreSQL were not compared with 0.1.

## Cost of each stage

Thread CPU time in seconds 50 to 105 of one run of the reference workload with 0.1, not measured again, beside the
[roofline](preliminary-roofline-study.md), which sums the costs of primitives. One core is 500 ns per record.

| stage | threads, in cores | measured, ns/record | roofline | ratio |
|---|---|---|---|---|
| receive, acknowledge, replicate, write 3 copies | worker event loops 1.23, block log 0.17 | 700 | 545 | 1.3 |
| partition, shuffle, update, emit | compute 0.43 | 215 | 126 | 1.7 |
| ledger and checkpoints | ledger 0.10, checkpoint log 0.05 | 75 | 110 (an estimate) | 0.7 |
| coordination | coordinator event loop, Raft and audit replica 0.15 | 75 | not modelled | |
| JVM and HTTP | JIT 0.14, GC 0.04, other 0.05 | 115 | not modelled | |
| **total** | **2.36** | **1,180** | **781** | **1.5** |

Threads and stages do not match exactly: the event loops also send the shuffle and the outputs, which the roofline
counts in the second row. The largest cost is per frame, not per record: 40,000 frames/s take about 0.8 cores, most of it in the kernel's TCP code.
[The journal](cpu-per-record.md) has a profile of the current version on 8 cores, and the remaining options.

| stage alone | measured | roofline primitive |
|---|---|---|
| [read and acknowledge a frame](site-socket-polling.md) | 24 µs, level-triggered | 24 µs; 18 µs in a bare C loop |
| [checksum and validate a 50-record frame](group-commit.md) | 8 ns/record | 1 to 2.5 ns for the checksum alone |
| [bulk traffic between nodes](node-connections.md) | 0.76 to 1.09 ns/B | 0.5 to 0.8 ns/B |
| [map](state-table.md) | 37 ns/record | 18 ns to partition, 9 to 20 ns to pack |
| [reduce](state-table.md) | 104 ns/record, before a prefetch loop that saves 10 to 14% | 66 to 77 ns |
| [ledger write and merge](../docs/ledger.md) | 17 + 30 ns/row | part of the 110 ns estimate |

## Method

The figures for one machine are from 32-core AMD EPYC virtual machines with shared hosts. The feed (1.1 to 1.8 cores) and
the checker ran on them too and are not counted. The cluster had 8 workers, 3 coordinators and one built-in ledger shard,
with default settings, fsync on and three copies. No run was discarded. [Benchmarking](../docs/benchmarking.md) defines each figure, and
the journal lists every run with its commit and faults, [for 0.3.0](cost-of-the-fixes.md) and [against 0.1](comparison-with-0.1.md).

```sh
bin/tally bench benchmarks/workloads/tuvara.json --json
```

- A [defect of the JDK's class data archive](class-data-archive.md) can cost an installation of 0.1 a few percent of CPU.
- The restart kills processes, so the page cache stays warm.

## One machine, release 0.3.0

Release 0.3.0 on 32 cores, with the reference workload. Each figure is the median of three runs, with the worst in parentheses. Every run had exact totals.

| measure | result |
|---|---|
| cores, all roles | 2.20 (2.40) |
| acknowledgement p99, ms | 71 (72) |
| send-to-visible p99, ms | 1,175 (1,203) |
| bytes per record to disk | 47 (47) |
| bytes per record between nodes | 38 (38) |
| time without a new batch after a worker is killed, s | 1.4 (1.4) |
| after the leader is killed, s | 1.1 (1.1) |
| after a restart of every node, s | 6.9 (7.8) |
| longest time without an acknowledgement in those runs, s | 2.7 (2.7) |

## Peak and Flink, release 0.1.0

Release 0.1.0. `benchmarks/peers/compare.sh 3` runs both engines in turn on CPUs 0 to 15 with 90 million keys and Zipf exponent 0.8. Tallystream takes
1,000-record frames at an offered 21 million records/s, and its figures include ingest, three synced copies and the ledger. Flink runs
unthrottled with an in-process source and none of those. Each cell has three runs.

| engine | million records/s | records per CPU-second | visible p99, ms |
|---|---|---|---|
| Flink, heap state and changelog, 1 s checkpoints | 10.7, 9.6, 9.0 | 745,000, 669,000, 623,000 | not measured |
| Flink, heap state, 10 s checkpoints | 13.0, 9.0, 7.8 | 899,000, 704,000, 614,000 | not measured |
| Tallystream, `peak.json` | 21.1, 21.0, 21.0 | 2,616,000, 2,419,000, 2,536,000 | 1,922, 2,149, 1,884 |

**That rate needs a disk that sustains 1.1 GB/s.** On other machines of the same size, the p99 was above 2 s in three runs of three,
and one of them carried 14 million records/s. A disk that sustains 0.5 GB/s carried 12 million.

## Several machines, release 0.2

Release 0.2. Each row is one run with TLS, 90 million keys and the ledger's standbys. Bytes are per record, and cores are the nodes' total.

| machines, and million records/s offered | visible p99, s | cores | bytes to disks | bytes between machines |
|---|---|---|---|---|
| 6 of 8 cores, 2, `tuvara-realistic.json` | 1.22 | 3.56 | 55 | 41 |
| 6 of 8 cores, 20 for five minutes, by minute | 10.7, 1.7, 1.7, 34, 6.9 | 13.4 | 46 | 35 |
| the same with `ledger_shards_per_node = 5` | 2.8, 1.8, 2.3, 1.7, 1.8 | 15.3 | 47 | 35 |
| 30 of 4 cores, 65 for two minutes, by minute | 8.7, 2.1 | 36 to 40 | 40 | 36 |

At 20 million records/s, each of the six machines wrote 160 MB/s and received 150 MB/s; the cause of their latency tail was not isolated. Thirty machines level off at 85 million, limited by CPU.
Only the manifests were checked in these runs. The feed and the checker had their own machines, and [the journal](peak-rate.md) has the method.
