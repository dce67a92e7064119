# Speed on other traffic

Key skew, id patterns and cluster shape change the cost little; the outliers were ledger reads, text parsing and an idle cluster, and lookups still miss their limit at full size on 8 cores and in a huge partition.

## Method

All tuning so far had used one workload, and the other files in `benchmarks/workloads` had no valid figure. They ran here one at a time, at half
the rate and a third of the keys, on an 8-core, 32 GB virtual machine that also ran the feed:

```sh
bin/tally bench benchmarks/workloads/uniform-keys.json --json --override '{"sites": 10000, "subscribers": 30000000,
  "settings": {"ledger_history_bytes": 3000000000}, "phases": [
  {"duration_s": 20, "records_per_s": 1500000, "subscriber_order": "sweep", "warmup": true},
  {"duration_s": 10, "records_per_s": 1000000, "warmup": true}, {"duration_s": 30, "records_per_s": 1000000}]}'
```

A row that names fields is `tuvara.json` with those fields added to the override. `heavy-senders` keeps its 36 sites. `one-record-frames` has 10,000 sites and
50,000 frames/s, `http-ingest` 500,000 records/s, both after 15 s of warm-up, and `idle` 10 records/s, from 30 s after the sweep.

Each figure is **one run**, and the two series did not alternate. The host's speed drifts by up to 30%, as the unchanged feed's CPU time shows, so smaller differences mean nothing.
"After" is `3740703`. It includes other work on the workers, such as the 30 ms block interval and incremental checkpoints. Every run was exact and valid.

| workload | cores, before | after | ledger, before | after | acknowledgement p99, ms, before | after | visible p99, ms, after |
|---|---|---|---|---|---|---|---|
| `tuvara` | 2.08 | 1.53 | 0.19 | 0.11 | 39 | 40 | 1,152 |
| `uniform-keys` | 1.63 | 1.63 | 0.15 | 0.10 | 30 | 41 | 1,158 |
| `hot-keys` | 1.70 | 1.88 | 0.14 | 0.10 | 44 | 86 | 1,206 |
| `strided-ids` | 1.91 | 1.94 | 0.26 | 0.29 | 35 | 49 | 1,223 |
| `random-ids` | 1.59 | 1.92 | 0.23 | 0.28 | 39 | 42 | 1,203 |
| `heavy-senders` | 1.73 | 1.08 | 0.17 | 0.07 | 30 | 38 | 1,087 |
| `one-record-frames` | 2.52 | 1.73 | 0.15 | 0.07 | 48 | 43 | 1,103 |
| `idle` | 0.76 | 0.45 | 0.12 | 0.04 | 35 | 54 | 1,034 |
| `http-ingest` | 2.60 | 1.94 | 0.16 | 0.07 | 52 | 50 | 1,101 |
| `ledger-reads` | 3.22 | 2.20 | 1.39 | 0.96 | 37 | 38 | 1,136 |
| `period-totals`, 10 million subscribers | 2.26 | 1.95 | 0.19 | 0.09 | 47 | 48 | 1,176 |
| one key with half the records | 1.68 | 1.33 | 0.15 | 0.07 | 31 | 38 | 1,093 |
| `"partitions": 4` | 1.78 | 1.62 | 0.19 | 0.15 | 32 | 38 | 1,175 |
| `"partitions": 32` | 1.67 | 1.66 | 0.18 | 0.13 | 34 | 41 | 1,136 |
| `"workers": 3` | 1.37 | 0.96 | 0.20 | 0.08 | 36 | 35 | 1,103 |
| `"subscribers": 1000` | 1.51 | 1.34 | 0.10 | 0.07 | 34 | 37 | 1,091 |
| 180 million subscribers, 4 workers, swept at 3 million/s | | 1.03 | | 0.06 | | 37 | 1,082 |

The four rows from `uniform-keys` on ran while the host was at its fastest in the first series and at its slowest in the second (the feed took 0.32 to 0.38 cores,
then 0.45 to 0.51). Strided and random ids make wider rows, so about 390 partitions reached their first merge inside the run, against 1 with IMSIs; that is the ledger's extra cost there.

## Ledger reads

The ledger's own CPU is in [ledger-storage.md](ledger-storage.md). Lookups queued behind a scan, which could fill the compute pool with 12 tasks, and each took two turns in that pool and three socket writes.

- Scans now share half of the pool. A result of up to 32 rows is encoded on the main loop, and a result of one page is one write.
- JSON rows are written from precomputed separators instead of through Jackson's generator. These changes were not measured apart.

| 1,000 lookups a second | lookup p99, ms |
|---|---|
| Before, beside scans | 72 |
| After, beside scans | 24, 55, 20; and 735 in a run to which a profiler was attached |
| 32 partitions of a million keys, beside scans | 84 |
| 1 partition of 30 million keys, beside scans | 29,039 |
| Full size (90 million keys, 2 million records/s), beside scans | 174 and 39,007 |

The limit is 50 ms. The load has four sequential connections, so once a lookup takes 4 ms the delay grows without bound. At full size the cluster, feed and checker averaged 6.3 of the 8 cores in the worse run,
and a scan adds about five busy threads. Saturation is the likely cause; that case was not run on a larger idle machine, nor without scans. With one partition a commit is one record of a million rows, which a lookup reads whole; splitting records by key hash would fix that and was not built.

## One-record frames

The earlier acknowledgement p99 of 1.5 s came from an overloaded machine, 12 s after a cold start. At full size (100,000 frames/s) on 8 cores, the *feed* fell 5 s behind while its JVMs compiled, and
the run was invalid; from the 30th second on it was in step. With 30 s of warm-up, a busy 32-core machine gave 59 ms on 3.4 cores. The 8-core machine, after 45 s, gave 186 ms on 3.4 cores.
Sending the acknowledgements is 0.50 of the event loops' 1.27 cores, all in the kernel. Nothing was changed.

## An idle cluster

Twelve JVMs with 10,000 connections and 10 records/s still use 0.45 cores a minute after the sweep, which is not "almost none". In a profile of 0.43 cores, the workers' event loops had 0.16, the coordinators' event loops and Raft 0.08,
the JIT compilers 0.10 and checkpoints about 0.035. The event loops mostly wake up: for a poll of the site sockets every 10 ms, the leader's polls and Raft's heartbeats.
Seven JVMs without sites or input used 0.12 cores in their first minute.

| option | result |
|---|---|
| The checker waits for a batch with the long poll, instead of polling every 10 ms | The ledger went from 0.12 to 0.05 cores. Kept. |
| Poll site sockets every 30 ms after 8 empty polls (`98d9857`, removed by `574e376`) | Workers 0.34 cores, against 0.39 before and 0.31 after, which is within the noise. Acknowledgement p99 70 ms instead of 54, partly because the feed's clients use the same poller. |

Blocking on the second epoll set would cost no latency, but Netty does not expose its descriptor.

## Text input

- **HTTP** parsed on one thread per worker. It now adds a thread whenever all are busy, up to the size of the compute pool. The higher limit was not measured.
- **JSON Lines** spent an eighth of its time looking up field names. The reader now compares the name with the one that followed the previous field last time.
- **`tally send`** sorts and spools one chunk on a second thread while it parses the next.

Three alternating runs on a 32-core machine at a load average of 48 to 135, in seconds, JVM start included:

| input | `--check`, before | after | `send`, before | after |
|---|---|---|---|---|
| CSV, 5 million rows, 40,000 interleaved streams | 4.9, 4.2, 4.2 | 3.5, 3.5, 3.7 | 7.8, 9.6, 7.1 | 5.7, 7.4, 6.9 |
| JSON Lines, 3 million rows, one stream | 2.9, 3.0, 2.8 | 2.4, 2.5, 2.5 | 3.6, 3.5, 3.4 | 3.1, 3.5, 2.5 |

The interleaved file is still below a million rows a second on that machine: half of the time goes to sending 385,000 frames of 13 records to a cluster that has just started.

Before these changes, 5 million rows with volumes up to 2^49 took 4.8 s. Two million rows that skip every second sequence, so that each is a frame and a gap, took 7.0 s. All were billed,
but the coordinators held an election during that run, on a busy machine; the cause was not examined.

## Recovery times

**A ledger on an empty disk** stalled output for 8.5 s with 30 million keys and 8 workers, and for 8.9 s with 90 million keys, 4 workers and 2 million records/s, a second of downtime included.
The [28 s and 58 s](real-process-faults.md) seen earlier each had a network partition on top. The reseed was not changed. It takes 6.4 s, in which the shard's one writer syncs twice for each partition; grouping those syncs is the next step.

**The first scrub pass** read 128 MB a second, in one step that held all of it in memory. It now reads 16 MB steps 20 ms apart. From the restart of one of three workers with 60 million keys to `fully_replicated`,
alternately: 11.7, 14.0 and 15.6 s before (1.4 to 2.1 GB on its disk), and 24.9, 9.3 and 9.8 s after (1.6 to 2.3 GB). The 24.9 s includes the creation of that build's class data archive.
Five of the remaining seconds are the slow start, which leaves the disk to the recovery of partitions.
