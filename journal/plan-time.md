# Plan time, the watermark and wrong event times

## The problem

Release 0.1 took plan time from the leader's clock and kept the maximum, and its watermark was the latest event time of any planned run. Trials of 0.1, one run each:

| Fault | Result |
|---|---|
| Leader 10 years ahead for 60 s, `max_record_age=P35D` | 362,901 of 400,901 records were `record_too_old`, and no restart cured it |
| Leader 30 days ahead for 3 s, expiry after 7 days | 4,997 of 5,000 totals were wrong; nothing was rejected |
| Ledger stopped, 600,010 records at one worker, then a newer one at another | 343,616 were `late` |
| Three in-order streams at full speed | 3.7 M of 30 M were `late` |
| `1799143200` and `20270105100000` as event times | billed in 1970 and 2612 |

The simulator injected clock jumps and saw none of this, because its model read plan time and the watermark from the plan.

## Decisions

The alternatives were rejected by counterexample, not built, so they have no measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which clock? | A majority within 10 s, checked against a time that the monotonic clock advances | The median alone follows a bad time server. Waiting for agreement stops billing for a clock fault. |
| How does a held jump survive? | The leader's clock requests carry its time to the followers, and a cut logs the jump | The last cut's time alone: in an idle cluster it is days old, so a failover cannot tell a jump from idleness. |
| What expires state? | A separate clock that runs only while the cluster is caught up | Plan time: accepting a jump, or an outage, expires keys whose records waited at the sites. The arrival time of the oldest unplanned record: as a stamp it is too early for the batch's other records. |
| How is a backlog known? | The leader remembers the reported, unplanned blocks at each cut, and releases a watermark when they are planned | The least event time of unplanned blocks: runs have only a maximum, and the runs of a long backlog are not fetched. |
| Where are the streams' times? | In the replicated metadata, with idle streams dropped | On the leader alone, every failover would hold the watermark for the idle timeout. |
| Who decides a batch's times? | The leader; the cut carries the result | Deriving them when the entry is applied makes every change of policy a new plan version. |
| Where is a wrong event time caught? | In the map stage, by limits in the plan | At the receiver, one worker's wrong clock refuses good frames, a frame is refused for one record, and each route needs its own handling. |
| Where are zone rules logged? | In each header, from `min_event_time` on | As a job option, the configured version 0 of existing clusters would have none. |
| How do cycle days get dates? | A second table with each subscriber's changes | A wider `cycle_days` would not read the chunks and checkpoints of 0.1. |

## What was wrong at first

The first cut of a new cluster could take the leader's clock alone, and a wrong time would then have stuck. It now waits for the answers of the majority that its commit needs anyway, and takes the earliest if they disagree.

## Checks

`PlanTimeFollowsTrueTime` and `OnlySendersMakeRecordsLate` compare each plan with true time and with what the sites sent. The cost of the stream table, one lookup per run and one scan per batch, has not been measured.

## A report of a worker that has since stopped

The leader ignores a block that only one unreachable domain reported, as never acknowledged. It still counted that domain's report as recent, although the block's other
holder had been silent, and the watermark passed acknowledged records in 3 of 900 seeds. A worker that is not live now counts as silent, and no backlog is
retired beyond the time up to which live workers have reported.

## A backfill over days

Three ordered streams of unequal speed over three days lost 113,288 of 180,000 records as `late`: the fastest was an hour of event time ahead within a second. The senders' speeds caused that run, but
admission control and Kafka's fetches, which share out records and not event time, would do the same. The limit exists so that one sender cannot hold the watermark *for ever*, which is a matter of elapsed time.

| Option | Why not |
|---|---|
| A larger default | Any value is too small for some backfill, and delays live windows behind one wrong clock. |
| No limit while event times are old | One live record ends it. |
| **The limit must be exceeded in event time and in expiry time** | Chosen. For live input the two agree. It keeps 65 samples of the latest event time in the metadata. |

`tally send` had a fault of its own: it sends a chunk stream by stream, and a stream holds nothing before its first record. For a job with windows it now sends each stream's first record ahead.

## A key that restarted during a stall

One run restarted a key of a 15 s `restartAfter` job after a gap of at least 11 s. The expiry clock stops only once a record has waited three batch intervals and a second, so a gap of 11 to 15 s
could count as 15. One clock cannot be exact, because it stamps a batch's keys with its latest record and expires them for its earliest. Each plan now also carries the time that may have run while a record waited, and the horizon is
that much earlier. `OnlySendersMakeRecordsLate` checks every record's acknowledgement against it, and catches the planted bug `waiting-records-expire-state`. Whether this caused that run is not known.
