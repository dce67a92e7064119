# Under overload the sites wait

The leader limits input to the measured rate of publication and waits for a silent worker as long as its replay would cost, which turned a collapse into a level rate.

## The problem

A receiver acknowledges several times what the cluster can publish on the same CPUs. In a stress study of 0.1 on 2 CPUs, the acknowledged backlog rose to 148 million records. Two silences of under a
second restarted 667 partitions, and goodput fell from 3.9 to 0.14 million records/s for 30 s. Pauses of 2.5 s stalled publication for 17 and 28 s, with 9 to 19 records mapped per record of input.
On one CPU no batch was released in 248 s. On thirty machines the rate stopped at 48 million/s, the constant window of unpublished records divided by a batch's latency; with larger caps it was 67 million/s.

## Design

| part | rule | replaces |
|---|---|---|
| Capacity (`PublicationMeter`) | Records published per second in which a batch was unpublished. | |
| Input rate (`AdmissionPolicy`) | Capacity × (1.5 − backlog delay / (2 × target)), at least half the capacity; only within 10 s of a late batch. | |
| Busy notice | A connection whose input has waited 200 ms is told so. | Client timeouts, second connections and resends |
| Worker timeout (`FailureDetector`) | The larger of 5 × the median answer delay, and the replay's cost × utilization⁴. | The terms for records per batch and for idle CPU |
| `BackgroundBudget` | One load figure, with a threshold for each kind of work. | `isOverloaded`, `hasSpareCpu`, the site balancer's own history |
| `MapQueue` | Oldest batch first, two tasks per thread, only while the recipients' queues are under a quarter full. | Sending into a full queue |
| `BatchLimits` | 3 million records per batch and 8 million per window for each worker, less with small heaps. | 24 and 48 million for any cluster |

`retained_slice_bytes` (added in `9111308`, removed in `1b869bb`) is gone; [recovery.md](recovery.md) has its numbers.

Not built, on reasoning alone: a gate that closes when a worker's oldest unpublished block is too old. It admits without limit until then, and its pauses look like a dead worker to the sites. A window per
worker, sized by its own published records, needs no leader, but cannot move unused rate between workers.

## Measurements

Virtual machines of 8 cores, whose speed differs by up to a half; one run for each row, all exact. "Before" is the main branch at `b681ef7`. Unless a row says otherwise, 7 nodes share 2 CPUs, with 3,000 sites and
5 million keys. The first 20 s of load include compilation. The parts landed together; only the busy notice and the target were measured apart.

| load, and a pause of 2.5 s every 20 s | version | million/s visible, per 20 s | stall, s | acknowledged to visible, s | mapped per record | suspicions | client timeouts |
|---|---|---|---|---|---|---|---|
| 5 million/s | before | 1.9, 2.1, 0.9 | 17.3 | not measured; 85 million records waited | 12.1 | 9 | 4,343 |
| the same machine | first version, no busy notice | 2.8, 4.4, 5.4 | 4.2 | 5.5 | 1.02 | 0 | 9,260 |
| 8 million/s, the same machine | with the notice | 3.0, 5.1, 6.0 | 4.4 | 6.1 | 1.00 | 0 | 1 |
| 7.5 million/s after a warm-up, machines A and B | `max_backlog_millis` 1,500 | 3.5, 4.1, 4.2; 4.1, 4.8, 5.0 | 4.6; 3.5 | 6.7; 5.1 | 1.00; 1.02 | 0 | 1,170; 1,391 |
| the same | **1,000** | 4.4, 4.4, 4.0; 4.8, 5.6, 5.8 | 4.4; 3.6 | 5.6; 5.4 | 1.02; 1.00 | 0 | 800; 1,348 |
| `overload-pauses.json`, 9 million/s for 2 minutes, machine A | 1,000 | 3.7, 3.8, 3.5, 3.7, 3.9, 3.8 | **4.2**; the other five pauses at most 3.7 | 5.7 | 1.00 | 0 | 1,427 |
| 13 million/s for 80 s after a shorter warm-up, machine A | also with limited send buffers | 4.1, 3.9, 4.3, 5.0 | **4.7**; the other three pauses at most 3.8 | 5.8 | 1.00 | 0 | 9 |
| 13 million/s for 2 minutes, machine B | the same | 5.8, 5.5, 5.2, 5.2, 6.2, 5.3 | **4.5, 4.1**; the other four at most 3.5 | 5.4 | not read | not read | not read |

Once the pauses had ended, machine A drained its sites at 4.9 to 5.3 million/s in the next minute, so the goodput with pauses was 77 to 98% of that. Machine B drained at 6.8 to 7.4 million/s,
so its goodput was 73 to 87% of their mean. The target of 80% in every 20 s is therefore not always met; the pauses alone take 12.5%.

| other workloads | before | after |
|---|---|---|
| `tuvara-realistic.json` on all 8 cores: million/s visible in the warm-up; mapped per record; recoveries; client timeouts | 0.85; 3.7; 726; 99,768 | 1.26; 1.06; 0; 20,336 |
| the same: stall and visible p99 after the warm-up, s | 4.5; 14.0 | 4.1; 7.7 |
| 4 workers, 40,000 sites, 2 million/s from a cold start: client timeouts; acknowledgement p99, s | 89,893; 47 | 49,955 and 35,795; 35 and 31 |
| all nodes on one CPU, 3 million/s | no release in 248 s (0.1, another machine) | 84 releases in 157 s, no checkpoint offer dropped |

The last row is why the checkpoint outbox is unchanged: offers expired because the backlog starved their transfers.

A real loss costs the same. At 2 million/s with 6 workers on 8 cores, four pauses in the middle of a batch stalled for 2.19 to 2.46, 1.82 to 2.23 and 2.06 to 2.42 s on three machines just before `1b869bb`, and
for 2.19 to 2.36, 1.88 to 2.22 and 2.23 to 2.41 s with it. Where the log was read, each was suspected after 300 ms. Allowing 64 map tasks per thread gained nothing.

The backlog of a 40 s ledger outage at 2 million/s cleared in 7.5 s before and 8.4 s after, one run each. It took 9.6 s while the outage's backlog did not count as load, because 167 speculative attempts started.

## Uneven input, and the controller's gain

The simulator's overload scenario has 12 sites on 4 workers, which can map 100 records/s together. In 4 of 24 seeds the goodput stayed near 65, because the sites were uneven and each range was mapped by its receiver.
The admitted rate also swung between 20 and 120. The figures are the worst 20 s with a pause in any seed, and the mean of all.

| design | worst | mean |
|---|---|---|
| the receiver maps; gain 1 | 57 | 82 |
| gain 0.5 alone | 46 | 84 |
| the replica with the fewest records in unreduced batches maps, from a ratio of 1.1; gain 1 | 74 | 81 |
| the same from a ratio of 1.3, under load only; gain 0.5 | 64 | 81 |
| the replica with the shortest reported queue maps; gain 0.5 (10 seeds) | 70 | 81 |
| **each batch balanced by itself, from a ratio of 1.3, under load only; gain 0.5** | 68; the next seed 79 | 86 |

Balancing across batches cost the even seeds about 5%. The likely cause is that it counts finished tasks, so a worker that just ended a long batch looks idle. The one seed at 68 was not diagnosed.

With both changes (about `96a51e0` for the first two rows and the last, else `93eecef`), the pauses of `overload-pauses.json` gave these figures on 2 CPUs; one run each, all exact, with 1.00 records mapped per record.

| machine; offered million/s | million/s visible, per 20 s | stall, s | acknowledged to visible, s |
|---|---|---|---|
| A; 9 | 3.6, 3.5, 3.8, 3.5, 3.9, 3.9 | 5.0 | 6.3 |
| B; 13 | 4.7, 6.4, 5.9, 6.3, 6.3, 6.2 | 4.0 | 5.9 |
| A; 8 | 3.1, 3.2, 3.1, 3.4 | 4.1 | 6.1 |
| B; 8 | 3.8, 4.2, 4.0, 4.9 | 4.0 | 6.1 |
| A; 8, batches of half the size | 2.5, 3.7, 3.2, 3.2 | 4.7 | 6.0 |
| B; 8, batches of half the size | 4.2, 4.2, 4.0, 3.7 | 4.1 | 5.6 |
| A and B; 8 from a cold start | 0.4, 1.0, 2.1; 0.3, 1.4, 3.2 | 12.0; 12.1 | 14.6; 14.1 |

I expected smaller batches to shorten the stall, which is the pause plus the time of one batch. They did not, so they are not used.

## Capacity and the cold start, against 0.1

The same 7 nodes on 2 CPUs, without pauses, were offered 3, 4, 5 and 6 million records/s for 20 s each. One run for each cell, all exact; million/s visible.

| machine; version | 0.1 | now |
|---|---|---|
| C; `93eecef` | 3.0, 4.0, 4.9, 6.0 | 3.0, 3.4, 4.4, 5.0 |
| B; before `8f9656a`, with recovery from the ledger | 3.0, 3.7, 4.6, 4.9 | 3.3, 4.0, 4.7, 4.4 |
| C; the same | 3.0, 3.4, 1.7, 5.9, with a stall of 15 s | 3.8, 3.6, 4.8, 4.4 |

So the highest rate is 9 to 25% below 0.1's best 20 s, and it does not collapse. The nodes use 1.8 of the 2 CPUs against 0.1's 1.9, because a bounded backlog leaves some idle time and smaller batches.

**A cold start is slower than in 0.1.** At 350,000 records/s, 0 and 1.1 million records were visible after 15 s on two machines, against 4.2 million for 0.1 on the first. By thread, the seven JVMs' compilers took 0.87 of the 2 CPUs
(0.79 in 0.1) and the compute threads 0.27 in both. The first batch takes 10 s or more, the controller takes that for the capacity, and the input stays near `min_admission_rate` until small batches take under a second.

## What failed

- **The estimate fell too slowly.** The simulator, once tasks cost CPU time, made the capacity drop thirtyfold at once. A moving average let in 25 s of work, which became one batch, and its map tasks were
  launched again and again; goodput was at most a third of the capacity. The estimate now has an upper bound from the current stall, a batch holds at most the target's worth of records, and a busy mapper's
  tasks are retried later under load.
- **It rose too slowly, then too fast.** From a cold start it grew by about a quarter every 2 s. Doubling the rate for every second without a late batch made it swing between 3 and 30 million/s in steady overload; it now doubles every 2 s, after 2 s.
- **All workers became slow at once** in a cold start. The median delay counted only answers, so all three were suspected after 300 ms, and 667 recoveries and 604 moves mapped 6.3 records per record. Awaited answers now count, and the
  moves of one round start together: 1.04 and 1.00 in two runs.
- **A new leader knew neither the capacity nor the load.** It now starts from the last batches' rate, and a worker's limit outlasts the failover.
- **A paused worker's connections closed** after the delivery timeout of 2 s, once its socket buffers were full: 8 disconnects in three pauses. With 3 s there were 0 to 2 in a run.
- **Unread input exhausted the host's TCP memory.** At 13 million/s, the sites' send buffers held 1.5 GB and the workers' receive buffers 0.5 GB. The kernel dropped packets between nodes, and after 45 s goodput fell below a tenth with idle CPUs.
  The client now sets `TCP_NOTSENT_LOWAT`, and the same workload held its rate. Receive buffers are not limited, since that would slow one heavy sender.

## What remains

- **A cold start misses the targets.** On 2 CPUs the first batch took 9 s, and the first 20 s published 0.75 million/s (1.7 with `min_admission_rate` at 200,000, which would not bound the backlog of an expensive job). The leader also changes several times while the coordinators are starved.
- The controller cannot tell the workers' fixed cost of over a second per batch from load, and then lowers the rate to `min_admission_rate`. It [measures the ledger's](bugs/bug-slow-ledger-throttles-input.md). The target also trades peak rate for latency: thirty machines had a median latency of 2.3 to 2.8 s at their peak, which the default no longer allows.
- Thirty machines, 300 workers and machines of unequal speed were not measured again. `max_batch_runs` is still a constant, since it bounds a coordinator's work.
- TCP memory still reached 1.3 GB with 3,000 waiting sites on the nodes' host. Many more may need a higher `net.ipv4.tcp_mem`.
- With 40,000 TLS sites on six machines, one hung disk gave a stall of 3.4 s, but an acknowledgement p99 of 18 s and about 6,500 dropped connections, against 171 in a run before admission. The cause was not isolated.
- The map retry timeouts remain for connections that close. [transport.md](transport.md) has the credits that replaced the dropping of messages.
