# Scaling on separate machines

32 workers hold 6.6 to 7.2 times the rate of 4, though not at the same p99, and 300 worker machines stayed exact under the full workload through the loss of the leader and a failure domain.

The first series, at the end of this entry, missed both goals. The second had a feed on several machines and [load shares](load-shares.md).

## Second series

### A feed on several machines

The parts and the checker share only the workload and a start time, from which each derives the same stream ids and event times. A part prints its
acknowledgement log, and the checker reads the logs as files. A part that listens for its plan, or a checker that listens for logs, would have shown live counts,
but would have been one more port to authenticate. With 5,000 sites on each of eight machines the feed's lag p99 was 11 ms; it had been 2,113 ms from one.

### Peak throughput

One-core workers; coordinators with 1 core, ledger machines with 3, two feed machines with 6. Sites, subscribers and shards grow with the workers.
Keeping 90 million subscribers on 4 workers would have lowered their peak and flattered the ratio.

The choice of the 4 machines decides the ratio. Two clusters on machines that happened to be fast held 3.0 million records/s at 72% utilization, with no limit in sight. So the
32 machines were divided into eight clusters, which ran at once, with one coordinator each and two shards on each ledger machine.

| workers | build | highest step with p50 ≤ 2 s, million records/s, by cluster | with p99 ≤ 2 s |
|---|---|---|---|
| 4 | `5fd7d15` | 3.0, 3.0, 2.8, 2.8, 3.2, 2.4, 2.8, 3.2 | 2.4, 2.8, 2.4, 2.4, 3.0, 1.2, 2.4, 3.2 |
| 8 | `5fd7d15` | 5.6, 5.2, 5.2, 6.4 | 4.8, 4.8, 4.8, 5.2 |
| 16 | `4a4a4ef` | 11.2, 10.4 | 8.0, 8.0 |
| 32 | `4a4a4ef`; `5fd7d15` | 20.8; 19.2 | 12.8; none, with 2,005 ms at 12.8 |

Against the median of 4 workers, the ratio is 7.2 and 6.6; against their best, 6.5 and 6.0. **By the p99 it is at most 5.3.** The criterion of the p50 was chosen after the first runs: in a step of
10 s the p99 is the single worst batch, and some one of 32 machines loses its core to another tenant for a second in most steps. Steps are short, and the visible rate of a held step was up to 16% below
the offered one for 4 workers, and 6% for 32. Every run was exact, with all totals checked.

### 300 workers

`5fd7d15`, one run; [scaling.md](scaling-figures.md#300-workers) has the figures. A rehearsal on 30 workers, with a domain of three paused instead of destroyed, was exact, with stalls of 1,844 ms for the leader and 2,565 ms for the domain.

- The next cut came 0.6 s after the leader's kill. The stall was not among the run's ten longest.
- All 30 workers of the destroyed domain were suspected within one second, with 3 false suspicions after them. The batch in flight took 2.7 s from its cut, most of it until the last map output of about 28 replayed batches
  had arrived; the second batch after it was back under 0.8 s. That misses the 2 s limit. Why the replay took so long on machines that were 80% idle was not determined. In a cluster of this size the tunnel delays the first packets
  between machines that have not talked for half a minute, and a replay uses new pairs.
- Checkpoints continued with two coordinators dead: lineage was 30 batches at the end.
- The cold start is still rough: up to 9 s of latency and over 80 false suspicions in the first 33 s, of which 20 s were at a quarter of the rate. The 25 s stall of the first series did not recur, and neither did its bugs 1 and 2.

## First series

### Setup

One virtual machine per node, TLS, and a user-space tunnel that shares each machine's cores. Workers had one core and 4 GiB; the feed,
the ledger shards and the coordinators of the 300 had eight cores. `top` showed 0 to 29% steal time on loaded workers. Faults were applied from
outside `tally bench --cluster`, so its percentiles include them. Every figure is from one run.

### 300 workers

Ten domains of 30, five coordinators in distinct domains, four shards, `tuvara.json` at 2 million records/s. The runs share one cluster.

| run | frame interval | faults | totals | longest stall | visible p50 / p99 |
|---|---|---|---|---|---|
| A, cold start | 1 s | none | exact, 218,750,000 records | 1,740 ms; about 25 s in the warm-up | 1,423 ms / 45 s |
| B | 2 s | leader killed; a second later, power lost on 30 workers and a coordinator | exact, 272,000,000 | 2,008 ms | 1,209 ms / 34 s |
| C | 5 s | leader killed | exact, 342,000,000 | 1,545 ms | 800 / 1,549 ms |
| D | 5 s | leader killed; 25 s later, 30 workers and a coordinator destroyed | **not checked** | not reported; the slowest batch took 1,675 ms from its cut | not reported |

A and B miss the latency limit, and B is invalid by the feed's own lag (2,113 ms). The tunnel on the single feed machine was at 95 to 100% of its thread, at 40,000
frames/s in A and after the reconnects in B, while the cluster published most batches within a second of their cut. So the unmodified workload's
latency on 300 machines is not measured; that needs a feed on several machines. D was abandoned with 0.2% of the records unacknowledged, because of bug 2.

#### Bugs

1. **One dead coordinator stopped all checkpoints.** In B the released batch stayed at 172 while the published one went from 203 to 275. A condition meant for
   `fully_replicated`, that every coordinator holds the archive, sat in the predicate that also gates checkpoints, releases, speculation and rebalancing.
   The logs would have filled. The first guess, that unreplicable partitions used up the checkpoint pace, was wrong: no checkpoint was ordered at all.
   After the fix, D had a checkpoint age of 30 s with two coordinators dead. `RepairTest.releasesLogWhileCoordinatorIsDown` covers it.
2. **Sites tried a dead domain's receivers one by one.** A client chose its first alternative at random and the rest in list order. A domain's
   workers are adjacent in the list, so a client that landed in the dead domain waited up to 30 s for each following member. In D, about 260 sites were still
   without a receiver 80 s later. B did not show it, since a machine that is up refuses connections at once. Every attempt is now drawn from the
   receivers not yet tried (`ReceiverSelectorTest`). The fix was not rerun on 300 machines. A site that meets several silent receivers in a row still waits
   three times longer for each.
3. **The map retry backoff reached 24 s.** A cold start has many failed connections and slow batches; the adaptive timeout rose to its 3 s cap, and three
   doublings followed. That matches A's 25 s wait for batch 6, but is inferred from the code. The backoff now stops at 6 s; the cold start was not repeated.
4. **`cluster status` reported a running cluster as stopped.** It opened over 300 TLS connections at once from a cold JVM, with a 2 s timeout, and none answered.
   It now opens 32 at a time, and the timeout starts with the request. This was not rerun at that size either.

#### Direct shuffle against the relay grid

Within run C, the first leader had `relay_worker_count = 1000` and its successors the default. Messages and CPU are means over six workers.

| | batches | map stage, median | cut to publication, median | messages per worker and second | cores per worker |
|---|---|---|---|---|---|
| direct | 27 | 315 ms | 484 ms | 396 | 0.092 |
| relay | 42, then 76 | 106, then 85 ms | 265, then 233 ms | 137 | 0.082 |

The grid wins despite its extra hop. The direct shuffle ran first, on JVMs that had already processed 490 million records, but mostly through relays.
The crossover was not measured, so the default of 48 remains an estimate.

### Peak throughput

`peak.json` with 250 sites per worker, and a rate that rises in steps. A step is held if the visible count keeps up with it; the report has no latency per step.

| workers | shards | subscribers | step | held, records/s | fell behind at | totals |
|---|---|---|---|---|---|---|
| 4 | 1 | 20 million | 15 s | 2.0 million, the last step; visible p99 1,512 ms | | exact |
| 32 | 4 | 20 million | 15 s | 12.8 million, the last step; visible p99 1,817 ms | | exact |
| 4 | 1 | 90 million | 20 s | 2.8 million, the last step | in the sweep, whose backlog made the visible p99 7.0 s | exact |
| 32 | 4 | 90 million | 20 s | 14.4 million | 16.0 million | exact, 1,942,400,000 records |
| 4, later build | 1 | 90 million | 20 s | none | 1.6 million, in the sweep | not checked |
| 16, later build | 2 | 90 million | 20 s | 4.0 million, the sweep | 6.4 million | not checked |

The first pair's ratio of 6.4 is only the ratio of the offered loads. The second pair gives **at most 5.1**, since the 4 workers had not reached their limit.
With 32 workers the feed sent 19 million records/s, and the ledger's machines were 85% idle. The workers' idle time ranged from 0 to 69%: each batch waits for the
slowest of 32 uneven machines, and partitions are spread by count.

#### Throughput collapsed past saturation

Since addressed in [overload.md](overload.md) and [load-shares.md](load-shares.md).

| | worker suspicions | partition recoveries | effect |
|---|---|---|---|
| 32 workers, offered 16 to 19 million/s | 33 | 602 | about 12 million/s visible; 19 to 28 million/s once the input stopped |
| 16 workers, offered 6.4 to 11 million/s | 58 | 1,837 | no batch for 60 s; resumed once the input stopped |
| 4 workers, offered 1.6 to 4 million/s | not read | not read | each worker ran about 540 attempts instead of 250, and had no free memory |

No worker had failed. On one core, the event loop that answers polls competes with the compute threads, so a saturated worker looks dead, and its
replacement adds load. The [adaptive timeout](failure-detection.md) follows the median worker and does not protect the slowest few.
The last two runs used a later build and ran beside the 300-worker cluster, with 15 to 25% steal time on the four workers. Whether the build or the machines
made them slower than the earlier runs was not determined.
