# The baseline

The tag `baseline` marks commit `0b6a6b10d690218be0705a7c56e243b43c1bf98b`, the first that was seen to hold the whole Tuvara workload exactly with a visible p99 under 2 s.

Command: `bin/tally bench benchmarks/workloads/tuvara.json` (40,000 sites, 90 million subscribers, 1,000 partitions,
8 workers, fsync on), on a 32-core AMD EPYC VM with 125 GiB. Builds and other tests shared the machine (load average
about 40), so these are not best-case figures. One run.

| figure | value |
|---|---|
| acknowledged; lost; double-counted; keys checked | 330,000,000; 0; 0; 90,000,000 |
| records/s | 2,000,039 |
| cores: workers + ledger + coordinators | 2.085 + 0.247 + 0.205 = 2.537 |
| records per CPU-second | 788,400 |
| acknowledgement p50, p99 | 17 ms, 37 ms |
| visible p50, p99, maximum | 682 ms, 1,177 ms, 1,415 ms |
| longest stall | 1,185 ms |
| peak resident memory, all nodes | 12.1 GB |
| bytes written per record | 110 |

## Earlier commits

The system was exact from its first end-to-end run, but it did not survive a busy machine. Earlier commits might
hold the workload on an idle one; that was not tried.

| commit | run | exact | visible p99 | cores | peak memory |
|---|---|---|---|---|---|
| `354cbf2`, the first that ran end to end | full, load average 50 | yes | 22.3 s | 6.7 | 72.5 GB |
| `8e090c3` | only 10 s after the warm-up, load average 33 | yes | 1.28 s | 5.5 | 16.9 GB |
| `8e090c3` | full, load average 47 | yes | 31.8 s | 7.9 | 68.4 GB |

In both failed runs a slow warm-up started two feedback loops: sites timed out and reconnected
([client-failover.md](client-failover.md)), and the leader suspected healthy workers 162 times in the first run and
rebuilt 5,748 partitions, which slowed the workers further. The baseline has the fixes for both, and already some
CPU optimizations, so it is faster than the first working version.
