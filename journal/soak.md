# The two-hour soak

Two hours at 2 million records/s with 360 random faults were exact on the release candidate; workers, the ledger and recovery time showed no upward trend, while the coordinators' audit archive grew, as it should, and their memory rose by a fifth.

## The release candidate

Commit **`08453d8`**, `soak.json` with `--override '{"seed": 23}'`, on a virtual machine with 8 cores and 32 GB. 14,410,000,000 records were each counted once, with 251 million resends excluded, and the final probe of every key was exact.
The report lists no failure. The faults were 106 kills, 53 pauses, 61 partitions, 36 old, 35 empty and 31 corrupt disks, and 38 disconnections of sites; the benchmark skipped 4 more. The nodes used 2.2 cores.

Median / maximum, as defined under the first soak:

| minutes | 0 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
|---|---|---|---|---|
| workers: resident GB | 7.0 / 11.1 | 7.5 / 13.9 | 5.5 / 8.3 | 6.6 / 8.0 |
| workers: disk GB | 7.0 / 7.7 | 7.1 / 9.4 | 5.8 / 6.4 | 6.4 / 6.7 |
| workers: descriptors | 2,549 / 3,728 | 2,547 / 3,585 | 2,543 / 3,001 | 2,548 / 2,932 |
| coordinators: resident MB | 732 / 785 | 745 / 835 | 767 / 923 | 879 / 1,084 |
| coordinators: disk MB | 34 / 64 | 91 / 120 | 149 / 177 | 206 / 235 |
| ledger: resident MB | 690 / 1,012 | 699 / 1,092 | 730 / 1,217 | 708 / 982 |
| ledger: disk MB | 1,466 / 1,646 | 1,574 / 1,754 | 1,623 / 1,696 | 1,611 / 1,625 |
| lineage, batches | 31 / 46 | 31 / 46 | 31 / 40 | 31 / 40 |
| stall of a lone fault on a worker or the leader, ms | 1,474 / 5,934 | 1,475 / 2,590 | 1,356 / 3,564 | 1,335 / 2,633 |

The median thread counts stayed at 165, 77 to 78, and 34. The coordinators' memory ended at about the level where the first soak's stayed, but this run does not show it levelling off.

**Long stalls were worse than in the first soak.** Of 129 lone faults, 18 stalled for more than 2 s, against 3 of 113. The five restarts of all nodes, all in the first hour and most overlapping other faults, cost 22 to 35 s beyond
the outage, against 11 to 15 s; the longest stall was 41.6 s, against 73 s. An empty ledger cost 23, 12, 12, 9 and 8 s, in that order. The visible p99 was 24 s. The machine and the schedule differed, and the nodes used a quarter more CPU,
so the two runs do not separate a slower machine from a regression. On 32 cores, a restart became faster.

## The first soak

One run of [`soak.json`](../benchmarks/workloads/soak.json) (seed 21; 5 workers, 2,000 sites, 10 million subscribers) at commit **`740bdb1`**, on a virtual machine with 8 cores and 32 GB. That commit precedes
incremental checkpoints, brief polls, the overload fixes and the ledger's faster merges, so this soak does not cover them.

```sh
bin/tally bench benchmarks/workloads/soak.json --json --timeline-file timeline.jsonl
```

### Result

14,410,000,000 records, each counted once, with 237 million resends excluded; the final probe of every key was exact too. No node exited by itself, and no fault was skipped.
The faults were 110 kills, 66 pauses, 65 partitions, 35 old, 32 empty and 27 corrupt disks, and 34 disconnections of sites. The nodes used 1.8 cores on average.

Sums over each role's nodes, sampled every 30 s, as median / maximum:

| minutes | 0 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
|---|---|---|---|---|
| workers: resident GB | 7.3 / 13.5 | 6.6 / 8.6 | 6.3 / 8.3 | 6.6 / 8.9 |
| workers: disk GB | 6.9 / 10.7 | 6.0 / 6.4 | 6.4 / 6.7 | 6.6 / 6.6 |
| workers: descriptors | 2,540 / 2,928 | 2,533 / 2,929 | 2,532 / 2,936 | 2,539 / 2,670 |
| coordinators: resident MB | 790 / 909 | 940 / 1,030 | 918 / 1,021 | 909 / 1,000 |
| coordinators: disk MB | 91 / 208 | 365 / 450 | 241 / 459 | 478 / 523 |
| coordinators: descriptors | 278 / 299 | 284 / 312 | 270 / 287 | 293 / 315 |
| ledger: resident MB | 676 / 956 | 685 / 1,007 | 677 / 757 | 679 / 744 |
| ledger: disk MB, with history capped at 1,000 | 1,482 / 1,841 | 1,607 / 1,719 | 1,619 / 1,951 | 1,606 / 1,701 |
| lineage, batches | 30 / 52 | 31 / 38 | 30 / 47 | 31 / 46 |
| stall of a lone fault on a worker or the leader, ms | 1,147 / 4,423 | 1,306 / 2,261 | 1,276 / 1,993 | 1,329 / 1,822 |

Threads stayed at 165, 78 (briefly 81) and 34. A lone fault has no other within 5 s, or within 15 s after one on the ledger or on all nodes. Three of those 113 stalled for more than 2 s; the longest was the run's first fault.

### What looked like growth

For 50 minutes the coordinators' disk use and memory rose steadily, and one held 137 MB of log without a snapshot, although the interval is 64 MB. The guess was that each restart resets the count of bytes since the
last snapshot, so that a coordinator that restarts often never takes one. It does not: replay restores the count. The surplus was entries fetched again after disk faults, and the first snapshots, due after about 50 minutes
at this rate, took the three from 450 MB to under 200. What remains is the audit archive, which keeps every batch's manifest up to `ledger_audit_bytes`. Two hours cover only two such snapshot cycles.

### The longest stalls

A restart of all nodes cost 11 to 15 s beyond the outage itself, and an empty ledger 5 to 9 s, early and late alike. The exception was **73 s** in the sixth minute: all nodes were killed for 9 s, the ledger again 4 s after
their return, and all again 21 s later. Nothing was published in those 21 s, nor for about 27 s after the second restart, and acknowledgements ran far below the input rate. That resembles the collapse of
[overload.md](overload.md), with nine cold JVMs and a backlog on 8 cores, but it was not profiled.

### Twelve minutes on a later commit

The same shape with seed 22 at `5fd7d15`, one run: exact over 1,450 million records and 40 faults, final probe included, and no node exited. The workers peaked at 8.0 GB resident and 5.9 GB on disk.
The median stall of a fault was 1.4 s on a worker and 1.1 s on the leader. The longest, 14.9 s, was an empty ledger that was down for 7.7 s. The schedule had no restart of all nodes, and is too short to show a trend.
