# Scaling figures of releases 0.1.0 to 0.3.0

These figures have not been measured with a later release.

## Measured on separate machines

The throughput and the 300 workers were measured with release 0.1.0. Each node had its own AMD EPYC virtual machine, with TLS on every port. Workers had **one core** and 4 GiB. The network
tunnel and other tenants took about half of that core, and the machines' speeds differed by a factor of two.
The [journal](scaling-on-separate-machines.md) has every run.

### Throughput

[`scaling-steps.json`](../benchmarks/workloads/scaling-steps.json), with 500 sites and 2.8 million subscribers per worker and a
[feed on two machines](../docs/benchmarking.md#a-feed-on-several-machines). The rate rose every 10 s, so these are short peaks. The same 32 machines were
divided into clusters of each size, which ran at the same time. Each cluster is one run, and all had exact totals.

| Workers | Ledger shards | Runs | Highest step with visible p50 ≤ 2 s, million records/s: median (range) | Relative to 4 | With p99 ≤ 2 s |
|---:|---:|---:|---|---:|---|
| 4 | 1 | 8 | 2.9 (2.4 to 3.2) | 1 | 2.4 (1.2 to 3.2) |
| 8 | 1 | 4 | 5.4 (5.2 to 6.4) | 1.9 | 4.8 (4.8 to 5.2) |
| 16 | 2 | 2 | 10.8 (10.4 to 11.2) | 3.7 | 8.0 in both |
| 32 | 4 | 2 | 20.0 (19.2 to 20.8) | 6.9 | 12.8 in one run; in the other, the best p99 was 2,005 ms |

Throughput scales better than the p99, because a batch waits for the slowest machine of that second.

**Leave headroom.** Past the peak, [input waits at the sites](../docs/runbook.md#overload).

### 300 workers

One run of `tuvara.json`, after an additional warm-up of 20 s: 2 million records/s from 40,000 sites with a frame every second, for 90 million
subscribers. There were ten failure domains of 30 workers, five coordinators in distinct domains, four ledger shards and eight feed machines.
The leader was killed, and 27 s later one domain's 30 workers and its coordinator were destroyed. None of them came back.

| Figure | Result |
|---|---|
| Totals | Exact, over 340 million records and 90 million keys |
| Stall after the leader's kill | Under 1.2 s |
| Stall after the loss of the domain | 3,265 ms |
| Visible p50, p99 and maximum over the 120 s, both faults included | 818 ms, 2,603 ms and 7,639 ms |
| Acknowledgement p99, likewise; longest gap | 163 ms; 70 ms |
| CPU | About 0.1 cores per worker, and 0.3 for the leader |

The loss of a domain exceeds the workload's limits of 2 s for the stall and the visible p99, and of 100 ms for the acknowledgement p99.

## Measured on one machine

On a 32-core AMD EPYC virtual machine with 125 GB that also ran the feed. All runs had 2 million records/s from 40,000 sites, 90 million subscribers and exact totals.
The figures for 300 workers are the median of [three runs](cost-of-the-fixes.md) of 0.3.0, with the worst, on a busy host, in parentheses. Those for 1,000 nodes are one run of an earlier build.
The [journal](many-workers-on-one-machine.md) has the design.

| | 300 workers | 1,000 nodes |
|---|---|---|
| Start, s | 27 (33) | 69 |
| Cores, faults included | 8.4 (12.7) | 16.8 |
| Acknowledgement p99, ms | 258 (1,174) | 551 |
| Visible p99, faults included, ms | 1,443 (12,727) | 2,993 |
| Longest stall, ms | 2,701 (4,539) | 1,968 |

`workers-300.json` ran for 100 s, in which a worker and the leader were each killed once and paused once. `nodes-1000-faults.json` ran for 70 s, in which a worker was killed every 10 s, and the leader once mid-batch.

## Stalls during these procedures

One run of `tuvara.json` with eight workers on a shared 32-core machine, with exact totals. A stall includes the normal batch interval of 1 s.
The [journal](rolling-restart.md) has the earlier runs.

| Procedure | Took | Longest stall |
|---|---|---|
| Add a worker | | under 1.2 s |
| Drain and remove a worker | 7 s | under 1.2 s |
| Kill the leader and replace it with an empty one | 8 s | under 1.2 s |
| Restart all 12 nodes in turn | 69 s | 1,421 ms; 1,322 ms for the ledger shard |

`ScalingIT` runs all four procedures under load, and a cluster of 50 worker processes, and checks the totals.
