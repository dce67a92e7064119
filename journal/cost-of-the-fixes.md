# What the fixes of 0.3.0 cost

The reference workload costs up to 7% more CPU than at `cb435ba5`. 300 workers take 3 to 14% more CPU (56% in one pair with unequal load on the host), and after a restart of all nodes, input resumes about a second later.

Each series alternated the two versions, three times, on an otherwise idle 32-core AMD EPYC virtual machine with a shared host. All 36 runs had exact totals for 90 million keys, and none was discarded. Each cell lists the runs in order.

## The reference workload

`tuvara.json` unchanged, at `63ec91c2`.

| measure | `cb435ba5` | new |
|---|---|---|
| cores | 2.30, 2.27, 2.18 | 2.25, 2.56, 2.27 |
| of the coordinators | 0.21, 0.20, 0.19 | 0.24, 0.27, 0.24 |
| acknowledgement p99, ms | 70, 73, 70 | 71, 73, 71 |
| visible p99, ms | 1,213, 1,198, 1,168 | 1,180, 1,223, 1,175 |
| bytes per record to disk; between nodes | 47; 38 | 47; 38 |

The same at `84e0fcca`, with the limits on memory and batches:

| measure | `cb435ba5` | new |
|---|---|---|
| cores | 2.42, 2.32, 2.28 | 2.41, 2.36, 2.50 |
| of the coordinators | 0.23, 0.21, 0.20 | 0.25, 0.25, 0.26 |
| acknowledgement p99, ms | 72, 71, 71 | 70, 72, 71 |
| visible p99, ms | 1,223, 1,175, 1,178 | 1,184, 1,182, 1,186 |

The same at `c90b6758`, whose product code is that of the release:

| measure | `cb435ba5` | new |
|---|---|---|
| cores | 2.49, 2.06, 2.32 | 2.19, 2.20, 2.40 |
| of the coordinators | 0.23, 0.18, 0.20 | 0.23, 0.23, 0.26 |
| acknowledgement p99, ms | 71, 70, 74 | 71, 70, 72 |
| visible p99, ms | 1,231, 1,167, 1,195 | 1,174, 1,175, 1,203 |
| seconds that the virtual CPUs waited for the host | 38, 1, 34 | 1, 2, 59 |

The new median is lower only because more of its runs had an idle host. Runs with similar waits differ by up to 7%.

## Faults

`tuvara-faults.json` with 100 s after the warm-up, at `8d11e71e`. At 40 s a worker is killed, at 60 s the leader, at 80 s the leader is paused for 5 s, and at 100 s all nodes are killed and restarted. A stall includes the batch interval.

| measure, s | `cb435ba5` | new |
|---|---|---|
| stall, worker killed | 1.4, 1.4, 1.4 | 1.4, 1.4, 1.4 |
| stall, leader killed | 1.1, 1.2, 1.1 | 1.1, 1.1, 1.1 |
| stall, leader paused | 1.6, 1.6, 1.6 | 1.5, 1.7, 1.5 |
| stall, all nodes restarted | 7.3, 7.5, 8.1 | 6.6, 7.8, 6.9 |
| longest time without an acknowledgement | 1.5, 1.3, 1.6 | **2.7, 2.7, 2.4** |

Started workers now rule out a partial restore before they accept input, which probably explains the last row.

## 300 workers

`workers-300.json` with 100 s after the warm-up, at `8bbe7029`. Its four faults are at 50, 70, 90 and 110 s.

| measure | `cb435ba5` | new |
|---|---|---|
| start, s | 31, 25, 23 | 33, 24, 27 |
| cores | 11.2, 8.4, 8.2 | **11.5, 8.9, 9.3** |
| of the coordinators | 0.74, 0.54, 0.54 | 0.85, 0.66, 0.73 |
| peak resident memory, GB | 57, 54, 53 | 58, 56, 57 |
| acknowledgement p99, ms | 652, 264, 260 | 758, 265, 268 |
| visible p99, faults included, ms | 9,191, 1,547, 1,558 | 11,479, 1,578, 1,957 |
| longest stall, ms | 5,597, 1,688, 1,705 | 3,350, 1,730, 2,552 |
| seconds that the virtual CPUs waited for the host | 885, 86, 37 | 970, 35, 116 |

The host was busy during the first pair, and both versions were still catching up when the measurement began. The extra CPU was not profiled.

The same at `bd850ecf`, with the limits on memory and batches:

| measure | `cb435ba5` | new |
|---|---|---|
| cores | 8.1, 7.8, 7.7 | **12.7, 8.4, 8.0** |
| of the coordinators | 0.55, 0.49, 0.51 | 0.98, 0.64, 0.64 |
| peak resident memory, GB | 53, 54, 51 | 57, 56, 55 |
| acknowledgement p99, ms | 256, 255, 255 | 1,174, 258, 257 |
| visible p99, faults included, ms | 1,478, 1,421, 1,420 | 12,727, 1,443, 1,431 |
| longest stall, ms | 2,588, 1,638, 2,204 | 4,539, 1,747, 2,701 |
| seconds that the virtual CPUs waited for the host | 69, 5, 3 | 708, 9, 2 |

The first new run waited ten times as long for the host as its counterpart, so that pair does not isolate the cost of the fixes. All three new runs, and one old run, miss the workload's limit of 8 cores; two new runs and one old run miss its stall limit of 2.5 s.

## Not measured

Faults and 300 workers at later commits, the peak rate, Kafka, PostgreSQL and the spool. Each `bug-*` file names what its fix makes wait or refuses.

## The fixes after 0.4.0

`tally bench benchmarks/workloads/tuvara-realistic.json` ran alternately on 07c69d4c and 4abc840e, three times each, on an otherwise idle 32-core AMD EPYC machine. All totals were exact.

| Figure | 07c69d4c | 4abc840e |
|---|---|---|
| Cores | 2.35, 2.22, 2.18 | 2.13, 2.14, 2.21 |
| Acknowledged, p99, ms | 76, 71, 70 | 70, 70, 71 |
| Visible, p99, ms | 1,230, 1,163, 1,157 | 1,158, 1,159, 1,159 |
| Disk bytes per record | 50.8, 50.6, 50.6 | 50.6, 50.6, 50.6 |
| Whole command, s | 183, 184, 183 | 192, 189, 188 |

The measured phases show no cost. The whole command takes about 6 s longer; where was not measured.

The same comparison with 166b7b12, which has the product code of 0.5.0, also had exact totals in every run:

| Figure | 07c69d4c | 166b7b12 |
|---|---|---|
| Cores | 2.19, 2.26, 2.13 | 2.21, 2.23, 2.22 |
| Acknowledged, p99, ms | 70, 70, 70 | 71, 72, 70 |
| Visible, p99, ms | 1,187, 1,172, 1,157 | 1,169, 1,169, 1,163 |
| Disk bytes per record | 50.6, 50.5, 50.6 | 50.6, 50.5, 50.7 |
| Whole command, s | 212, 183, 182 | 210, 183, 183 |

It shows no cost, and the 6 s did not recur. The first run of each commit took about 28 s longer; why was not measured.

`workers-300.json` ran in the same way on 07c69d4c and 61b2aaae, with 100 s after the warm-up and its four faults at 50, 70, 90 and 110 s. All totals were exact.

| Figure | 07c69d4c | 61b2aaae |
|---|---|---|
| Cores | 8.97, 8.53, 8.34 | 8.74, 8.61, 8.54 |
| Peak resident memory, GB | 55.2, 55.8, 53.9 | 55.6, 55.5, 55.3 |
| Acknowledged, p99, ms | 261, 258, 256 | 259, 258, 258 |
| Visible, p99 with the faults, ms | 1,985, 1,897, 1,635 | 2,017, 1,893, 1,784 |
| Longest stall, ms | 2,598, 2,335, 2,236 | 2,499, 2,491, 2,418 |
| Start of the cluster, s | 32.7, 24.3, 26.0 | **37.6, 33.1, 32.9** |

The start takes about 7 s longer. It now includes the finalization of the new cluster, whose share was not measured. The other medians are within the range of 07c69d4c. Both versions miss the workload's limit of 8 cores.
