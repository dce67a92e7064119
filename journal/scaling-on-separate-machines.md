# Scaling on separate machines

300 worker machines stayed exact through the loss of the leader and a failure domain and exposed four bugs; 32 workers reached 5.1 times the throughput of 4, against a target of 6.4.

## Setup

One virtual machine per node, TLS, and a user-space tunnel that shares each machine's cores. Workers had one core and 4 GiB; the feed,
the ledger shards and the coordinators of the 300 had eight cores. `top` showed 0 to 29% steal time on loaded workers. Faults were applied from
outside `tally bench --cluster`, so its percentiles include them. Every figure is from one run.

## 300 workers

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

### Bugs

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

### Direct shuffle against the relay grid

Within run C, the first leader had `relay_worker_count = 1000` and its successors the default. Messages and CPU are means over six workers.

| | batches | map stage, median | cut to publication, median | messages per worker and second | cores per worker |
|---|---|---|---|---|---|
| direct | 27 | 315 ms | 484 ms | 396 | 0.092 |
| relay | 42, then 76 | 106, then 85 ms | 265, then 233 ms | 137 | 0.082 |

The grid wins despite its extra hop. The direct shuffle ran first, on JVMs that had already processed 490 million records, but mostly through relays.
The crossover was not measured, so the default of 48 remains an estimate.

## Peak throughput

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

### Open: throughput collapses past saturation

| | worker suspicions | partition recoveries | effect |
|---|---|---|---|
| 32 workers, offered 16 to 19 million/s | 33 | 602 | about 12 million/s visible; 19 to 28 million/s once the input stopped |
| 16 workers, offered 6.4 to 11 million/s | 58 | 1,837 | no batch for 60 s; resumed once the input stopped |
| 4 workers, offered 1.6 to 4 million/s | not read | not read | each worker ran about 540 attempts instead of 250, and had no free memory |

No worker had failed. On one core, the event loop that answers polls competes with the compute threads, so a saturated worker looks dead, and its
replacement adds load. The [adaptive timeout](failure-detection.md) follows the median worker and does not protect the slowest few.
The last two runs used a later build and ran beside the 300-worker cluster, with 15 to 25% steal time on the four workers. Whether the build or the machines
made them slower than the earlier runs was not determined.
