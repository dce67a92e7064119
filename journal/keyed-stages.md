# Keyed stages

Cumulative counters were overcharged at a month's end, and a shared allowance could not be written, because a job had one key.

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Partition numbers | The cluster's partitions are divided among the stages, so commits, checkpoints and publication are unchanged. | A full set per stage changes the meaning of the partition count in every role. |
| Transport | A worker requests missing blocks from all workers. The leader needs no routes, and a retry is the first request again. | A push needs routes and retries in the leader, but could use the relay grid. |
| Recovery | Attempts keep recent output in memory. An older state replays the earlier stages. | An outbox on disk writes every forwarded row. |
| A refused row | Rows carry their record's position, and one record's rows go to one partition, so the refusal is an ordinary reject. | A reject output per stage would allow fan-out and windows, but needs its own retention and dismissal. |
| Session counters | The greatest counters of each month, which no arrival order changes. | One maximum per session bills a delayed December update in January. |

Backups copied each partition's latest checkpoint, which could be later in an earlier stage than in the next. They now copy the released checkpoint of every stage but the last.

## Memory and skew

| Question | Chosen | Rejected |
|---|---|---|
| Sessions without a start date | The first bound evicts all of them, and needs an option that rejects their updates. | At first no bound reached them, so the option silently freed nothing. Eviction by the last update cannot tell a resumed session from a new one, and would bill its counter again. |
| Subscribers without an account | 1,009 fixed accounts. | One empty account put all their rows on one partition. An account each would double the rows that are committed. |
| Accounts' closed months | Adjustment rows, as for subscribers. | One row per month was never final, and never evicted. |

The review also found that the upgrade check derived the job's schemas from each later stage, which fails when the first of three stages is the default output.

`bin/simulate` runs `session-totals`, and a two-stage job with poison records and refused rows, against models of every output, event and eviction.
Trying the commands on a real cluster found two more defects: `time_zone` was refused, and `tally job seal-keys` logged a command after which no batch was published.

## Restarted counters and account changes

A separate model, written from the manual, agreed with real processes on 31,406 reordered and repeated updates under kills, pauses and closes. The same test found three defects.

| Defect | Chosen | Rejected |
|---|---|---|
| A counter that restarted under the same id was billed only above its old maximum, without a reject. | A later update with a lower counter is rejected. That costs one private field. | Billing the restart needs every update of the session, because their order is unknown. Rejecting an earlier update with a greater counter too would withhold usage whenever clocks differ. |
| `sessions_closed_through` rejected an update that was acknowledged before the command. | The command waits for planning, as for `closed_through`. | |
| After an account change, a delayed update subtracts usage from the wrong account. | A known issue. | The fix forwards one record's rows to two accounts, and so to two partitions, which stages do not allow. |

With the new reject, simulator seed 196 stopped publishing. A second-stage partition's state in the ledger was unreadable, so it started from a checkpoint. That load reset its count of failed fetches,
the first stage restarted from the ledger's later batch, and `StagePolicy` stopped the replay again. The policy now ignores the ledger's state of a partition that is replaying.
Resetting the count later was rejected, because it would also change the recovery of jobs with one stage.

## CPU time

The target was 3 times the CPU time of `usage-totals`, with a p99 of 2 s. The CPU target is missed: narrowly with 36 partitions, and by 30% with 1,000.

A client sent 300,000 updates a second, a seventh of the reference load, for 2 million subscribers with a Zipf exponent of 0.5, in 667,000 accounts, to three workers and one ledger node.
Each run was measured for 20 s after 30 or 40 s, and the exported uplink sums were exact. The runs with 36 partitions alternated on four reserved CPUs; those with 1,000 shared an overloaded machine.

| Partitions | Job and version | Cores of all nodes | p99 of visibility, at most |
|---|---|---|---|
| 36 | `usage-totals` | 0.49, 0.45 | 1.1 s |
| 36 | `session-totals`, at first | 1.65, 1.64 | 1.5 s |
| 36 | with prefetches, and a merge by column instead of a priority queue (not timed apart) | 1.44, 1.45 | 1.5 s |
| 1,000 | `usage-totals` | 0.53 | 1.2 s |
| 1,000 | `session-totals`, as above | 3.23, while it drained a backlog at 393,000 a second | 3 s |
| 1,000 | with a constant-time check for complete input | 2.08 | 2 s |

With the flight recorder on, the first version took 2.5 cores with 36 partitions, and with 1,000 partitions the second saturated four CPUs, with a p99 of 10 s.

The guess was that empty blocks dominate with 1,000 partitions. The profile instead had a fifth of its samples in the event loop's scans of missing and unsent sources, and 4% in encoding blocks.
The scan of unsent sources remains. The rest is spread over three row-by-row keyed functions, two joins and string keys.
