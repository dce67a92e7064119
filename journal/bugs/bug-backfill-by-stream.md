# A backfill that is sent stream by stream is late, and no fix is possible

**How it shows.** In a job with windows, two streams with the same old minute are posted one after the other. Most records of the second are rejected as `late` (`regressions/backfill_by_stream_is_late.py`).

**Cause.** A stream holds the watermark only from its first record.

**Why it stays.** Until that record arrives, the cluster sees exactly what it sees if there is no second stream. It must then close the windows at some time, or no row would be final and the state would grow without bound. The second stream can begin after any such time, and a final row must not change. Waiting longer would only move the limit, and would keep every window of a single stream's backfill in memory.

Only the sender knows what is still to come. It can say so with each stream's first record, or with a [source's report](../../docs/time.md#the-watermark), as `tally send` and the Kafka source do. Otherwise the records become rejects that name the cause.
