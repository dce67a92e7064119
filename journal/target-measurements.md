# The targets, measured against the baseline

A first series found no CPU gain over the baseline; two more found 24% and 15%, which leaves the CPU target missed by 12%, while the latency and stall targets hold in all but a few runs.

[docs/performance.md](../docs/performance.md) has the commands and the hardware. Runs are listed in the order in which
they ran; each series had a fresh virtual machine. Every run was exact and valid, and no node exited by itself.

## Reference workload: `0b6a6b1` (baseline) against `6caf3e2`

Each run acknowledged 210 million records and checked 90 million keys. All wrote 110 bytes per record.

| run | cores: workers + ledger + coordinators | records per CPU-s | acknowledgement p50, p99, ms | visible p50, p99, maximum, ms | longest stall, ms | peak memory, GB |
|---|---|---|---|---|---|---|
| baseline 1 | 2.636 + 0.452 + 0.209 = 3.297 | 606,870 | 17, 34 | 756, 1,271, 1,373 | 1,099 | 11.5 |
| current 1 | 2.296 + 0.285 + 0.178 = 2.759 | 725,199 | 16, 46 | 678, 1,184, 1,228 | 1,065 | 11.2 |
| baseline 2 | 2.425 + 0.325 + 0.190 = 2.939 | 680,866 | 17, 49 | 676, 1,174, 1,251 | 1,053 | 10.9 |
| current 2 | 2.558 + 0.318 + 0.204 = 3.080 | 649,623 | 17, 38 | 689, 1,175, 1,266 | 1,069 | 11.2 |
| baseline 3 | 2.466 + 0.336 + 0.190 = 2.993 | 668,493 | 17, 44 | 690, 1,185, 1,218 | 1,031 | 11.2 |
| current 3 | 2.346 + 0.286 + 0.186 = 2.818 | 710,072 | 17, 37 | 644, 1,143, 1,191 | 1,029 | 11.1 |

The medians differ by 0.18 cores and the baseline's own range is 0.36, so this is not a gain.

The baseline took 2.54 cores on a *loaded* machine over 120 s ([baseline.md](baseline.md)), less than any run here. Two
possible causes were not separated: 60 s gives the JIT compiler's early work more weight, and a busy machine handles more
frames per wake-up.

## Faults: `0b6a6b1` against `844f68f`

Each run acknowledged 319 million records. Stalls are in ms; in parentheses, the seconds from the end of the fault until
every earlier record was visible.

| fault | baseline 1 | current 1 | baseline 2 | current 2 | baseline 3 | current 3 |
|---|---|---|---|---|---|---|
| kill worker | 1,444 (0.4) | 1,032 (1.0) | 1,032 (1.1) | 1,378 (0.5) | 1,008 (1.1) | 1,297 (0.7) |
| kill leader | 1,083 (0.4) | 1,015 (0.2) | 1,065 (0.2) | 1,036 (0.2) | 1,070 (0.2) | 1,019 (0.2) |
| pause worker | 1,652 (0.3) | 1,668 (0.2) | 1,537 (0.2) | 1,794 (0.3) | 1,612 (0.2) | 1,663 (0.2) |
| pause leader | 1,847 (0.9) | 1,548 (0.6) | 1,479 (0.6) | 1,518 (0.6) | 1,502 (0.6) | 1,502 (0.6) |
| isolate worker | 1,034 (0.9) | 1,202 (0.6) | 1,172 (0.6) | 1,249 (0.6) | 1,171 (0.6) | 1,234 (0.6) |
| isolate leader | 1,051 (0.7) | 1,139 (0.5) | 1,106 (0.6) | 1,013 (0.6) | 1,075 (0.6) | 1,021 (0.5) |
| pause all coordinators for 30 s | 32,590 (19.4) | 31,535 (2.0) | 31,345 (2.4) | 31,366 (2.2) | 31,325 (2.4) | 31,382 (2.2) |
| restart every node | 14,554 (13.0) | 8,576 (7.9) | 8,781 (7.9) | 8,171 (7.3) | 8,648 (7.9) | 9,206 (8.6) |
| cores over the run | 5.42 | 4.48 | 4.34 | 4.49 | 4.31 | 4.57 |
| acknowledgement p99, ms | 1,946 | 1,388 | 1,487 | 967 | 1,212 | 1,721 |
| longest acknowledgement gap, ms | 1,400 | 990 | 1,330 | 1,010 | 1,270 | 1,020 |
| peak memory, GB | 28.2 | 24.1 | 21.5 | 20.7 | 21.3 | 21.4 |
| rejected writes: duplicate, stale epoch | 14,692, 1 | 3,495, 1 | 4,285, 2 | 3,050, 1 | 4,763, 2 | 3,032, 1 |

- The baseline's first run had not cleared its backlog when the restart came 10 s later, so its last two faults overlap.
  The first run of a series is also the first to touch the virtual machine's memory, which is slow, and it was always the
  baseline's. Its worst figures therefore do not show that the current version is better.
- The current version's stalls after a worker fault are slightly longer in the median (by 56 to 265 ms), and after a
  pause or an isolation in every run. The cause was not investigated.
- The visible p99 of these runs, 25.5 to 25.7 s (35.9 s in the first), is the 30 s without a leader: the default
  `settle_s` excludes only 5 s of it.
- The acknowledgement p99 of 1 to 2 s is outside those 5 s windows. It presumably comes from the end of the restart,
  but the runs did not record when the slow acknowledgements occurred.
- A first attempt at this series ran nothing, because the machine had no `nft`; `tally bench` refused it with that reason.

## Not measured

Stalls at 10 million records/s, the rolling pause, forced speculation, sites reconnecting at once and 100 ms batches
were not part of either series.

## Three more rows, on a busy machine

One run each at `5fac323`, 30 s of sweep and 45 s measured, all three at once at a load of 60 to 150. All were exact.

| run | cores | acknowledgement p99 | visible p99 over the run | other |
|---|---|---|---|---|
| rolling pause | 4.64 | 111 ms | 3,263 ms | 8 pauses, 1,000 partition recoveries, stalls of 1,156 to 2,337 ms; the feed lagged by 180 ms |
| 5% standby | 3.42 | 98 ms | 1,354 ms | 4,088 duplicate writes rejected; a plain run under similar load took 3.25 cores |
| 100 ms batches | 3.95 | 96 ms | 496 ms | median 199 ms |

## Second series: `0b6a6b1` against `5fd7d15`

The unmodified workload, alternating, three runs each, in order.

| figure | `5fd7d15` | baseline |
|---|---|---|
| total cores | 2.220 / 2.226 / 2.185 | 3.166 / 2.917 / 2.680 |
| worker cores | 1.893 / 1.899 / 1.860 | 2.528 / 2.434 / 2.233 |
| coordinator cores | 0.168 / 0.171 / 0.169 | 0.237 / 0.209 / 0.187 |
| ledger cores | 0.159 / 0.156 / 0.157 | 0.401 / 0.275 / 0.261 |
| feed cores | 1.132 / 1.136 / 1.120 | 1.257 / 1.271 / 1.169 |
| records_per_s | 2000012 / 2000037 / 2000150 | 2000316 / 2000400 / 2000671 |
| records_per_cpu_s | 900906 / 898489 / 915260 | 631861 / 685890 / 746402 |
| ack p50, ms | 22 / 22 / 22 | 17 / 17 / 17 |
| ack p99, ms | 40 / 38 / 38 | 36 / 46 / 41 |
| visible p50, ms | 633 / 648 / 632 | 753 / 682 / 658 |
| visible p99, ms | 1136 / 1133 / 1139 | 1263 / 1172 / 1160 |
| visible max, ms | 1221 / 1188 / 1184 | 1349 / 1247 / 1287 |
| max stall, ms | 1057 / 1025 / 1046 | 1093 / 1063 / 1117 |
| peak RSS, bytes | 11237089280 / 11358031872 / 11110494208 | 12670914560 / 11434438656 / 11142471680 |
| disk bytes per record | 89.211 / 89.109 / 89.415 | 109.520 / 109.114 / 109.097 |

The ranges no longer overlap. The gain is the sum of [longer block intervals](group-commit.md), [brief polls](worker-polls.md),
[edge-triggered sockets](site-socket-polling.md), [compiler directives](jvm-options.md), [the ledger's merges](ledger-storage.md) and
[the prefetch loop](state-table.md). The longer interval costs 5 ms of median acknowledgement time.

Faults, `5fd7d15` only:

| fault | max_stall_ms | backlog_clear_s |
|---|---|---|
| kill worker | 1530 / 1596 / 1328 | 0.274 / 0.391 / 0.568 |
| kill leader | 1037 / 1013 / 1017 | 0.201 / 0.207 / 0.179 |
| pause worker | 1623 / 1699 / 1545 | 0.220 / 0.235 / 0.212 |
| pause leader | 1584 / 1548 / 1534 | 0.619 / 0.626 / 0.633 |
| isolate worker | 1063 / 1139 / 1106 | 0.603 / 0.564 / 0.654 |
| isolate leader | 1079 / 1141 / 1094 | 0.588 / 0.581 / 0.593 |
| pause 3 coordinators, 30 s | 31315 / 31621 / 31224 | 1.853 / 2.065 / 1.890 |
| kill all | 9170 / 9454 / 10421 | 8.544 / 8.968 / 9.649 |

The restart is about 0.9 s slower than in the first series, and missed its 10 s once. [Checkpoint chains](incremental-checkpoints.md) make it read more, which is
the likely cause; that was not measured apart.

On another machine, whose virtual CPUs waited 369, 1,357 and 233 s for the host in the three rounds, against 4 to 34 s above:

| figure | (a) rolling pause | (b) short batches | (c) forced speculation |
|---|---|---|---|
| exit code | 0 / 1 / 0 | 0 / 1 / 0 | 0 / 0 / 0 |
| valid | true / FALSE / true | true in all | true in all |
| whole_run_visible_p99_ms | 1387 / 3629 / 1438 | 172 / 694 / 191 | 1248 / 1213 / 1186 |
| visible p99, ms | null | 172 / 694 / 191 | 1248 / 1213 / 1186 |
| visible p50, ms | null | 113 / 156 / 128 | 725 / 696 / 672 |
| ack p99, ms | null | 39 / 120 / 41 | 62 / 51 / 46 |
| max stall, ms | 1135 / 2110 / 1387 | 121 / 306 / 156 | 1051 / 1093 / 1045 |
| total cores | 4.566 / 5.012 / 4.198 | 2.710 / 3.610 / 3.188 | 2.809 / 2.570 / 2.660 |
| rejected duplicate writes | 4493 / 5461 / 4472 | 0 / 0 / 790 | 4050 / 4050 / 4050 |
| batch count (visible_batch) | 81 / 81 / 81 | 805 / 795 / 805 | 81 / 81 / 81 |

`stall-worker-phases-dense.json`, which misses on 8 cores, ran once on an idle 32-core machine: kills stalled for 1,037 to 1,901 ms, pauses for
1,050 to 1,457 and isolations for 1,044 to 1,755. `ledger-reads.json` had a lookup p99 of 11 ms there, with the ledger on 2.3 cores.

## Third series: the release candidate

`0b6a6b1` against `19b686f`, by the second series' method. All 27 runs were exact and valid.

| figure | `19b686f` | baseline |
|---|---|---|
| total cores | 2.177 / 2.244 / 2.238 | 3.096 / 2.590 / 2.621 |
| worker cores | 1.855 / 1.918 / 1.915 | 2.492 / 2.162 / 2.198 |
| coordinator cores | 0.158 / 0.161 / 0.160 | 0.226 / 0.184 / 0.184 |
| ledger cores | 0.165 / 0.164 / 0.163 | 0.377 / 0.244 / 0.239 |
| feed cores | 1.110 / 1.137 / 1.151 | 1.245 / 1.130 / 1.152 |
| records_per_s | 2000107 / 2000607 / 2000311 | 2000415 / 2000358 / 2000372 |
| records_per_cpu_s | 918709 / 891569 / 893960 | 646111 / 772314 / 763258 |
| ack p50, ms | 22 / 22 / 22 | 17 / 16 / 17 |
| ack p99, ms | 39 / 39 / 39 | 47 / 47 / 32 |
| visible p50, ms | 636 / 645 / 632 | 761 / 650 / 645 |
| visible p99, ms | 1130 / 1132 / 1134 | 1252 / 1148 / 1149 |
| visible max, ms | 1204 / 1200 / 1194 | 1314 / 1241 / 1238 |
| max stall, ms | 1031 / 1028 / 1038 | 1080 / 1071 / 1085 |
| peak RSS, bytes | 11353268224 / 11130277888 / 11197644800 | 11528028160 / 11584593920 / 11620335616 |
| disk bytes per record | 89.671 / 89.656 / 89.681 | 109.443 / 109.161 / 109.065 |
| feed lag p99, ms | 2 / 2 / 2 | 2 / 2 / 2 |

The [flat sequence index](cpu-profile.md) shows as 0.01 cores on the coordinators and is lost in the total. The baseline's later runs were 0.1 to 0.3 cores cheaper than in the second series, so the
gain over it is 15% here and 24% there.

| fault | max_stall_ms | backlog_clear_s |
|---|---|---|
| kill worker | 1058 / **2533** / 1269 | 0.921 / 0.509 / 0.608 |
| kill leader | 1020 / 1054 / 1015 | 0.175 / 0.203 / 0.213 |
| pause worker | 1563 / 1589 / 1621 | 0.222 / 0.229 / 0.249 |
| pause leader | 1495 / 1553 / 1570 | 0.558 / 0.572 / 0.633 |
| isolate worker | 1144 / 1131 / 1060 | 0.539 / 0.572 / 0.635 |
| isolate leader | 1115 / 1010 / 1014 | 0.582 / 0.561 / 0.520 |
| pause 3 coordinators, 30 s | 31237 / 31230 / 31793 | 1.778 / 1.887 / 2.335 |
| kill all | 7985 / 8681 / 8314 | 7.332 / 7.805 / 7.931 |

The 2,533 ms looked like a regression. That fault alone, five times alternately on another machine, stalled for 1,037, 1,470, 1,402, 1,189 and 1,227 ms at `49673dd`, before the candidate's changes, and for
1,337, 1,078, 1,050, 1,419 and 1,054 ms at `08453d8`. So no regression shows, and the outlier is unexplained.

Rolling pause, batches of 100 ms, forced speculation and its control, on a host that withheld 90 to 150 CPU-seconds per round:

| figure | (a) rolling pause | (b) short batches | (c) forced speculation | (d) control |
|---|---|---|---|---|
| whole_run_visible_p99_ms | 1428 / 1598 / 1272 | 180 / 191 / 201 | 1128 / 1123 / 1193 | 1152 / 1132 / 1143 |
| visible p99, ms | null | 180 / 191 / 201 | 1128 / 1123 / 1193 | 1152 / 1132 / 1143 |
| visible p50, ms | null | 116 / 124 / 130 | 646 / 638 / 672 | 644 / 627 / 661 |
| ack p99, ms | null | 40 / 40 / 42 | 40 / 38 / 44 | 41 / 40 / 39 |
| max stall, ms | 1234 / 1573 / 1035 | 167 / 155 / 190 | 1033 / 1023 / 1067 | 1045 / 1032 / 1040 |
| total cores | 4.704 / 4.610 / 3.779 | 2.931 / 3.267 / 3.576 | 2.105 / 2.124 / 2.901 | 2.445 / 2.241 / 2.446 |
| feed lag p99, ms | 8 / 14 / 4 | 2 / 2 / 3 | 2 / 2 / 3 | 2 / 2 / 2 |
| rejected duplicate writes | 4493 / 5590 / 4496 | 1125 / 0 / 0 | 4140 / 4050 / 4050 | 0 / 0 / 0 |
| batch count (visible_batch) | 81 / 81 / 81 | 802 / 805 / 805 | 81 / 81 / 81 | 81 / 81 / 81 |

`backlog-sites.json` and `ledger-reads.json`:

| figure | (e) backlog at sites | (f) ledger reads |
|---|---|---|
| exit code | 1 / 0 / 0 | 0 / 0 / 0 |
| backlog_clear_s | **6.121** / 4.256 / 4.532 | |
| lookup p99, ms | | 10 / 12 / 14 |
| ledger scans | | 5 / 5 / 5 |
| failed ledger reads | | 0 / 0 / 0 |
| whole_run_visible_p99_ms | 34175 / 32063 / 32367 | 1141 / 1155 / 1148 |
| visible p99, ms | 1262 / 1148 / 1152 | 1141 / 1155 / 1148 |
| visible p50, ms | 753 / 668 / 664 | 659 / 666 / 660 |
| ack p99, ms | 46 / 41 / 41 | 40 / 40 / 41 |
| max stall, ms | 1625 / 1781 / 1845 | 1086 / 1054 / 1031 |
| total cores | 3.133 / 2.453 / 2.541 | 4.388 / 4.961 / 4.675 |
| worker cores | 2.562 / 2.033 / 2.106 | 1.964 / 2.209 / 2.097 |
| coordinator cores | 0.174 / 0.165 / 0.165 | 0.154 / 0.188 / 0.176 |
| ledger cores | 0.398 / 0.255 / 0.270 | 2.270 / 2.564 / 2.401 |
| feed lag p99, ms | 94 / 15 / 14 | 2 / 2 / 2 |
| peak RSS, bytes | 15874846720 / 15416717312 / 16417370112 | 12176109568 / 12226953216 / 12141617152 |

The 6.1 s was checked likewise: `49673dd` cleared the backlog in 6.0, 3.5 and 3.6 s, and `08453d8` in 3.8, 4.1 and 3.7 s. Both misses were a new machine's first full-size run, which suggests untouched memory; that was not tested.

Single runs at `08453d8`: the dense sweep stalled for 1,056 to 1,636 ms on kills, 1,038 to 1,669 on pauses and 1,045 to 1,832 on isolations. At 10 million records/s, the six faults stalled for
2,002, 1,146, 1,973, 2,000, 1,644 and 1,085 ms.

The first run of 1,000 nodes with faults had a visible p99 of 5,131 ms, against 2,321 at `5fd7d15`, with an extra election and 1,996 map retries. The guess was the more frequent metadata snapshots.
Three alternating pairs on another machine did not reproduce it:

| figure | `49673dd` | `08453d8` |
|---|---|---|
| visible p99 over the run, ms | 2,445 / 2,059 / 2,687 | 2,507 / 2,797 / 2,437 |
| longest stall, ms | 2,316 / 2,026 / 2,704 | 2,513 / 2,632 / 2,460 |
| stall of the first worker kill, ms | 2,316 / 1,298 / 1,293 | 2,306 / 2,427 / 2,162 |
| worker kills above 2 s, of the 30 that did not adjoin the leader's | 1 | 5 |
| cores | 12.6 / 11.3 / 12.0 | 11.4 / 12.1 / 11.9 |

The p99 is the same. Worker kills may have become slower at this size; that was not profiled.

Beside Flink, Tallystream's figures did not move: 2.56 million records per CPU-second before, 2.54 now. Flink's best run did, from 757,000 to 899,000, with 614,000 in the same configuration two rounds later.
The ratio to Flink's best run therefore fell from 3.4 to 2.8, below the target. One comparison of three runs says as much about Flink's variation as about Tallystream.

## What separates 2.2 cores from 2.0

| cost | cores | what could still be tried |
|---|---|---|
| Reading and acknowledging frames | about 0.8 | Half of an acknowledgement's cost is loopback delivering it to the site's socket. `io_uring` would save the poll and the system call entries, perhaps 0.1. |
| Blocks: two sends, two answers, one sync | about 0.4 | A lazy third copy, about 0.07, at the price of the acknowledgement's p99 |
| Map and reduce | 0.43 | Half is cache misses on state rows, and Java 17 has no prefetch instruction. |
| Sequence index, on three coordinators | 0.05 | A flat table, [since built](cpu-profile.md) |

![Each run's figure as a share of its target](performance-0.1.svg)
