# Busier machines get smaller shares

With even shares the slowest of 32 machines set the pace and was taken for dead; following each machine's CPU utilization raised the rate held from 14.4 million records/s to between 19.2 and 20.8.

## The problem

On 32 one-core virtual machines with equal input and partitions, idle time at 12.8 million records/s ranged from 8% to 59%. Their processors differed, and
so did their steal time, from minute to minute. A batch waits for its slowest worker, and the slowest of 32 is slower than the slowest of 4.
Then the busiest workers missed the leader's 300 ms timeout. Each false suspicion made every worker map the lineage again, which caused the next one.

The worker's own profile was flat. It used about 35% of the core, and the network tunnel and steal time the rest, so only the division of the load could help.

## Design

- A worker reports its machine's busy and total CPU time from `/proc/stat`. The JDK's CPU load omits steal time, and the process's own CPU time omits
  the kernel's network work and other tenants. Workers that share one machine report nothing.
- Every 5 s the leader multiplies each share by 1 + 0.6 × (mean utilization − the worker's), between 0.25 and `max_load_share_percent`. Nothing changes while no
  machine is above 50%. Feedback needs no model of what a record, a frame or a partition costs.
- Partitions **and** sites follow the share. Most of a worker's bytes come from its sites: replication and the shuffle start at the receiver.
- The worker reports its share back, so a new leader does not move everything again.

Not tried: deriving speed from the duration of compute tasks, which needs no operating system support but sees only a third of the load; and placing replicas by share.

## Steps

[`scaling-steps.json`](../benchmarks/workloads/scaling-steps.json) or similar steps, on the same 32 machines, one run for each figure. A step is held if its visible p50 is at most 2 s.

| build | held, records/s | suspicions | partition recoveries | remark |
|---|---|---|---|---|
| even shares (`max_load_share_percent = 100`) | 14.4 million | 69 | 635 | p99 above 3 s at every step |
| shares (`e3a549d`) | 17.6 million, the last step | 8 | 195 | idle time 18 to 38% at 14.4 million; p99 under 2 s at 16 million |
| the same, higher steps | fell behind at 12.8 million | 26 | not read | suspicions during the warm-up blocked the balancers |
| timeout by utilization, balancing despite suspicions (`a78dccb`, `8ca1b3b`) | 20.8 and 19.2 million | 1 and 1 | 32 and 41 | the second run ended with its one suspicion |
| also by the cluster's utilization, and no speculation above 75% (`4a4a4ef`) | 20.8 million; 19.2 million at `5fd7d15` | 0 and 0 | 0 and 0 | ended by CPU alone |
| `a78dccb` with ranges of 1 million records, checkpoints a quarter as often, batches twice as large | 17.6 million | 2 | 60 | no gain |

The third row was a wrong design, not bad luck. Shares and sites moved only in a cluster without recent failures, and a worker that is suspected again and again is
the one that must lose load. They now move regardless once the shares differ.

The timeout is at least `worker_timeout_millis` × 0.5 / (1 − utilization), at most 2 s, with the higher of the machine's and the cluster's utilization.
**The cost:** at 80% utilization a paused worker is noticed after 750 ms instead of 300. A killed one closes its connection and is noticed at once.

The last row tested the guess that 32 workers pay for more shuffle messages and checkpoints per record. They do send 51 bytes per record against 43 for 4 workers, but removing part of that changed nothing.

## A bug that only saturated small clusters showed

Several clusters of 4 workers did not catch up after their input had ended, with workers at 90% user time. The guess was a full heap; the collector's log showed 1 GB and no full collection.
The profile showed `TransferQueue`: every checkpoint offer scanned all queued offers and built up to 16 protobuf messages for each, on the event loop. After the fix
(`8ca1b3b`) all eight clusters drained.

## Left as it is

- Shares keep changing with the machines' noise: about 10,000 site transfers in two minutes among 16,000 sites, and 58,000 in three minutes with 40,000 small sites. Each is a TLS handshake.
- Past saturation, throughput falls by 15% to more than half, while sites time out and reconnect.
