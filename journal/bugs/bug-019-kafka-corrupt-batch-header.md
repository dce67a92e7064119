# A flipped bit in a Kafka batch's header lost records or stopped healthy partitions

An independent, model-run test of the connectors flipped bits that Kafka's checksum omits. None raised an alarm.

| field | result | cause |
|---|---|---|
| base offset | 120 of 2,000 records billed, no lag | The client drops later batches with lower offsets, and the source took the gap for aborted messages. |
| magic | the consumer restarted every second | The exception names no partition, and is retriable. |
| length | the partition stood still | The broker returns nothing, and the client reports nothing. |

`LogProbe` fetches the batches as the broker stores them, with markers and aborted ones. The source passes a gap only if the probe finds a batch at each of its
offsets, and uses the probe to find the partition of an unnamed error. `StallDetector` raises the alarm for a partition whose leader has later messages
but returns none.

A first probe used a second consumer, which shows a marker only if it fetches one batch at a time. It fell behind six producers with about 55 transactions a second, each over
eight partitions. The present one uses internal classes of the Kafka client, and takes one request for each fetch that has a gap.

A topic with transactions or compaction is therefore fetched about twice. With `--allow-compaction`, a gap is refused only if the next batch of the same fetch overlaps. A topic that
was compacted earlier now needs that option.

`KafkaLogDamageIT.stopsOnlyThePartitionWithACorruptHeader` shows it with five flips. A flip in the leader epoch, tried during the fix, left a commit that no
consumer could resume; the source now drops an epoch above the leader's (`resumesAfterABatchWhoseLeaderEpochIsTooHigh`).
