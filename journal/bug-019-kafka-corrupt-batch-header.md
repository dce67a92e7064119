# A flipped bit in a Kafka batch's header lost records or stopped healthy partitions

An independent, model-run test of the connectors flipped bits that Kafka's checksum omits. None raised an alarm.

| field | result | cause |
|---|---|---|
| base offset | 120 of 2,000 records billed, no lag | The client drops later batches with lower offsets, and the source took the gap for aborted messages. |
| magic | the consumer restarted every second | The exception names no partition, and is retriable. |
| length | the partition stood still | The broker returns nothing, and the client reports nothing. |

`LogProbe` is a second consumer, which reads one batch at a time, aborted or not. The source passes a gap only if the probe finds a batch at each of its
offsets, and uses the probe to find the partition of an unnamed error. `StallDetector` raises the alarm for a partition whose leader has later messages
but returns none.

Each aborted batch, and each of several adjacent transaction markers, now costs a fetch. To spare one for every transaction, a gap of one offset is not
checked once a partition has shown a marker, so there a flip of the lowest bit can still hide one message. With `--allow-compaction`, a gap is refused
only if a later batch of the same fetch has lower offsets. A topic that was compacted earlier now needs that option.

`KafkaLogDamageIT.stopsOnlyThePartitionWithACorruptHeader` shows it with five flips.
