# Peak throughput needs a gigabyte a second of disk

21 million records/s hold on about 8 of 16 CPUs with a visible p99 under 2 s if the disk sustains 1.1 GB/s; on a disk that sustains half of that, no version holds them for long.

## First round: pauses

At first 21 million/s ran at a visible p99 of 4 s, and 15 million/s stayed under 2 s.

All runs use 1,000-record frames and 90 million keys unless noted. Every run that reached its check was exact.

| run | offered | records per CPU-second | visible p99 | peak RSS |
|---|---|---|---|---|
| `baseline`, fresh virtual machine, three runs | 21M | timed out; 1.44M; 1.85M | –; 33.6 s; 11.3 s | –; 40; 46 GB |
| `2241d96`, alternating with those | 21M | 1.81M; 1.98M; 1.26M | 25.6; 14.9; 38.7 s | 39; 46; 38 GB |
| `GCTimeRatio=1`, shared machine, not pinned, 30 million keys | 14M | 2.73M | 1.33 s | 13 GB |
| `GCTimeRatio=1`, shared machine, not pinned, two runs | 21M | 1.78M; 2.07M | 4.17; 4.25 s | 26; 23 GB |
| `94e414a`, pinned to 16 CPUs | 21M | 1.89M | 4.17 s | not recorded |
| `94e414a`, pinned to 16 CPUs | 15M | 2.10M | 1.89 s | 18 GB |

The first six runs are invalid or nearly so, because the feed lagged, and are kept for what they showed: the workers' event
loops took 4 to 5 cores, against 1.4 at 14 million/s on a machine whose memory had been touched before. The first guess was
copying in the messenger. The collector's log pointed at the kernel instead ([jvm-options.md](jvm-options.md)): after the step in load
each heap grows by 1 to 2 GB, and the faults land inside collection pauses of up to 300 ms. A pause of that length times out
sites, whose resends were up to 17% of a batch, and sometimes starts a recovery.

The profile at 14 million/s, in cores: compute 1.71 (of which table lookups 0.50, writing sections 0.33), event loops 1.39
(`sendto` 0.41), block log 0.32, ledger 0.49, JIT and GC 0.29.

## Second round: feedback, then the disk

A profile of a failing run (visible p99 24 s) had more time in decoding blocks than in table lookups: pauses caused map
retries, which caused longer queues, which were promoted and grew the heap. [overload.md](overload.md) removed that loop.

The next runs, on an idle machine, published a batch in 0.5 to 0.7 s for the first 8 to 30 s of the peak and then fell behind with most CPUs
idle. Four heap configurations did the same, so the guess that the collector was left to blame was wrong. `/sys/block/vda/stat` showed
writes dropping from 1,050 to about 500 MB/s. `dd` with direct I/O alone alternated between 2.4 to 3.4 GB/s and 460 to 690 MB/s,
and averaged 0.9 GB/s over 80 GB. That virtual disk has a burst allowance, which the short test of the preliminary study never used up.

So bytes count. Three copies of a block take about 37 bytes per record, or 790 MB/s. Checkpoints took 21 more, because 150 million
records made a round due every 7 s.

| option | outcome |
|---|---|
| `checkpoint_interval_records` of 450 million | 49 bytes per record in all, but it doubles the replay at 10 million/s, where the stall has a limit |
| **a round takes at least half the interval** (`checkpoint_max_speedup`) | about 52 bytes; 3,240 checkpoints per run instead of 6,150, and no change up to 10 million/s |
| patched packing of volumes, deltas of times | Not built. By estimate it saves a fifth of a block, which still needs more than 500 MB/s. |
| a young generation that may grow ([jvm-options.md](jvm-options.md)) | a fifth to a third fewer collections |
| a pre-touched heap of 2.5 GB | 42 GB resident; its one run was spoilt by the disk and by the host |
| pooled buffers; mapping before the cut | Not built. Collections take 0.2 cores, and the map stage 0.2 s of a budget of 1 s. |

## Result

`bin/tally bench benchmarks/workloads/peak.json --node-cpus 0-15 --feed-cpus 16-31`

| machine and storage | version | records/s | per CPU-second | visible p99 | checked |
|---|---|---|---|---|---|
| shared, a disk that sustained 1.1 GB/s | `3696064` | 21.06M | 2.47M | 1.91 s | every key |
| idle, a disk that fell to 0.5 GB/s after about 15 GB | `3696064` | 12.37M | 3.53M | 31 s | manifests |
| idle, tmpfs, memory touched before | `8a30ded` | 21.0M | 2.33M, 2.26M, 2.17M | 1.55, 1.56, 1.58 s | manifests |
| the same, alternating with those | after these changes | 21.0M | 2.66M, 2.90M, 2.59M | 1.48, 1.42, 1.47 s | manifests |

The tmpfs rows have no durability and do not meet the target's terms. They show that the old code also holds the rate when nothing
disturbs it, and that the gain in CPU, from all changes in between, is about 18%.

## Stalls at 10 million records/s

The six faults of `stall-10m.json` came 12 s apart instead of 20 s, after a sweep of 20 s. Stalls in ms:

| run | kill worker | kill leader | pause worker | pause leader | isolate worker | isolate leader |
|---|---|---|---|---|---|---|
| `ee7687e`, shared machine, disk, every key checked, feed lag p99 232 ms | 2,529 | 1,324 | 1,352 | 1,142 | 1,333 | 1,032 |

Shorter runs on the idle machine, with fewer faults and only the manifests checked:

| run | kill worker | pause worker | pause leader | isolate worker |
|---|---|---|---|---|
| `6b8526c`, disk, after other runs | 1,411 | 2,578 | 3,663 | 1,118 |
| `16645dd`, disk | 1,455 | 1,577 | | |
| `3696064`, disk, after other runs | 3,001 | 6,826 | 2,289 | 8,459 |
| `10a7b95`, tmpfs | 1,583 | 1,469 | 1,554 | 1,478 |

This rate writes 600 to 700 MB/s. The two runs that missed 3 s were on the disk that sustains 500, which is the likely cause; they
did not record the disk's rate.

## 60 million records at reconnecting sites

`backlog-sites.json` took 13 s or more on overloaded machines before, and was never run on an idle one, so the first row is no measured gain.

| version, idle machine with a disk | all visible after |
|---|---|
| `6b8526c`, with the read window | 5.11 s |
| `16645dd` | 4.26 s |
| `3696064`, in which a heavy site is read without waiting for the poll interval | 4.13 s |
| `097f2f9` | 3.33 s |
| `097f2f9`, the unchanged workload file, every key checked | 3.57 s |

The first four have a shorter warm-up and tail. Sites deliver the backlog in 2 to 3 s, and a full batch of 24 million records takes 0.9 s.
