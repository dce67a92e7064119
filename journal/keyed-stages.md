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
The CPU cost and the latency of `session-totals` have not been measured.
