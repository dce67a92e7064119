# Peak throughput is limited by pauses, not by CPU

At 21 million records/s the nodes use 11 of their 16 CPUs and keep up, but page faults and timeouts hold the visible p99 at 4 s; 15 million/s stays under 2 s.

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

Not tried: a pre-touched heap, which the Flink runs have; pooled buffers for blocks and sections, which would remove most of
the garbage; a client timeout that tolerates one collection pause.
