# Fault runs on real processes

No run lost or double-counted a record; what the runs found were feedback loops under overload, which the simulator cannot see because work costs it no CPU.

All runs use `tally bench`. The *shared machine* has 32 cores and was busy with other work. A *small machine* is a VM with
8 cores and 32 GB that runs all nodes, the feed and the checker.

## Every action on every role

`small-process-faults.json` (19 faults) and `small-disk-faults.json` (12 faults), 50,000 records/s, shared machine, commit
`be2fe04`: exact, final probe included. A kill, pause or partition of one worker or the leader stalled the ledger for at
most 1.7 s. The ledger has one copy, so its faults stall output for their whole duration and up to about 3 s more.

## The Tuvara workload with a killed worker, a killed leader and a paused leader

`tuvara-faults.json`, each fault just after a cut. Both runs were exact over 330 million records and 90 million keys.

| machine, commit | stall: worker killed | leader killed | leader paused |
|---|---|---|---|
| shared, `0b6a6b1` | 1,714 ms | 1,072 ms | 1,531 ms |
| small, `8dde8cb` | 2,304 ms | 1,117 ms | 1,417 ms |

In the first, the ledger rejected 451 duplicate writes and 1 write from a stale epoch, and 132 partitions were rebuilt from
checkpoint and lineage.

## Lineage and disk level off

`tuvara-15-minutes.json`, small machine, commit `0b6a6b1`, with a gentler warm-up of 90 s and `ledger_history_bytes` lowered
to 2 GB to fit the disk. Exact over 1,893 million records, with a visible p99 of 1,208 ms on 2.42 cores.

| time | lineage, batches | workers' disk | ledger's disk | coordinators' disk | resident memory |
|---|---|---|---|---|---|
| 120 s | 30 | 5.87 GB | 2.63 GB | 0.11 GB | 10.7 GB |
| 240 s | 30 | 6.29 GB | 3.24 GB | 0.22 GB | 10.9 GB |
| 480 s | 30 | 6.43 GB | 3.26 GB | 0.37 GB | 10.9 GB |
| 720 s | 30 | 6.44 GB | 3.31 GB | 0.41 GB | 10.9 GB |
| 960 s | 30 | 6.54 GB | 3.32 GB | 0.45 GB | 11.3 GB |

Lineage never exceeded 31 batches. The coordinators hold the copy of the audit trail, which grows by about 11 MB a minute.

## Thirty minutes of random faults at 2 million records/s

`random-faults-8-cores.json` (5 workers, 2,000 sites, 10 million subscribers), small machine.

| seed | commit | faults | result |
|---|---|---|---|
| 7 | before `5e6a1f2` | | **Failed** after the first fault: workers kept running out of memory. |
| 6 | before `5e6a1f2` | | **Failed** in the same way after 1,035 s. |
| 7 | `0b6a6b1` | 92, and 1 skipped | Exact: 3,610 million records, 51 million duplicates excluded, no node exited. |
| 6 | `6f04395` | 88 | Exact: 3,610 million records, 66 million duplicates excluded, no node exited; lineage at most 58 batches. |

In the passing run of seed 7, lineage stayed at or below 48 batches and the workers' disks below 7.4 GB. Resident memory was
usually 7 to 15 GB and peaked at 22.5 GB. Most single faults on a worker or coordinator stalled output for 1.0 to 1.9 s. The
longest stall, 41 s, came from a restart of all nodes followed by a paused leader and an isolated ledger.

## Other random schedules

- **The full Tuvara shape for 14 minutes** (`tuvara-random-faults.json` shortened, a mean gap of 30 s, small machine, commit
  `9e131fd`): 26 faults, exact over 1,773 million records and 90 million keys, final probe included. Lineage stayed at or below
  46 batches, the workers' disks below 14.8 GB and memory below 24.6 GB. With about 5.4 of 8 cores already busy, a worker's fault
  stalled output for 1.0 to 4.2 s and a leader's for at most 1.7 s. The two wiped ledgers stalled it for 28 s and 58 s, each with
  a partition on top.
- **Dense faults at 50,000 records/s** (`small-random-faults.json` with 3 workers, 300 ms batches, a fault every 4 s, one or two
  shards, both jobs): 8 seeds of 3 minutes, 340 faults, all exact.

## Separate machines, with partitions and power loss

Fourteen VMs with TLS, commit `b40aef5`: 3 coordinators, 2 ledger shards and 8 workers with 2 cores each, and the feed. The
Tuvara traffic ran for 10 minutes from 4,000 sites. Power loss dropped all unsynced writes. The faults were:

- power loss on one worker, and on one ledger shard;
- a partition of each coordinator (full, with the ledger still reachable, and one-way), of one worker, and of the cluster into halves;
- power loss on all 13 nodes at once, four times, once only 13 s after they had restarted.

It was exact over 1,200 million records and 90 million keys, and again after the final probe, with no repair but restarting
the processes. The longest stall was 34 s, across the two consecutive power losses.

Two attempts with 40,000 sites were abandoned because the feed's one machine could not offer the load: the first ran out
of source ports ([client-failover.md](client-failover.md)), and the second saturated the tunnel that carried the VMs' traffic.

## Bugs found

| symptom | cause | fix |
|---|---|---|
| A slow start became a reconnect storm with 12 million duplicates | Sites closed connections before the answers arrived | [client-failover.md](client-failover.md) |
| One killed worker, on a half-idle machine, stopped output for minutes and ended in `OutOfMemoryError` | Recovery slowed the survivors past the fixed 350 ms timeout, so all were suspected within 2 s and their partitions were rebuilt too | `5e6a1f2` lengthens the timeout while most workers are slow, `f8f45fd` rations the extra attempts, and `7ad8811` cuts compilation and heap growth. They were only measured together. |
| The feed lagged by 11 s on a busy machine | It shared one scheduler group | [client-failover.md](client-failover.md) |
| The kernel killed the checker, and its nodes kept running | Its heap had grown to 7.6 GB around 2.2 GB of totals | A cap on its young generation, and a watchdog process that removes the cluster |

## Not shown

- The full Tuvara shape has not run for 30 minutes under faults. The one attempt, on the shared machine, ended after 4 minutes
  when other runs overlapped it and the kernel killed workers for lack of memory. Starved of CPU, each worker had grown to
  7 to 9 GB resident from about 1.3 GB; whether that was live data or uncollected garbage is unknown.
- On a small machine, 60 million records from 40,000 sites that reconnected at once took 36 s to become visible, in a run that
  was invalid because the machine was saturated.
