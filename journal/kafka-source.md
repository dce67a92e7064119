# Kafka source

The source is a stateless client that derives an id from topic id, partition, leader epoch and offset, and accounts for unused offsets and undecodable messages with placeholder frames.

## The problem

The cluster already counts each id once, so the source needs no transaction with Kafka: it must only give a message the
same id every time, never give two messages one id, and commit after the acknowledgement. Each of the three has a trap.
The options below were compared by argument unless a figure is given.

## Which id

| option | outcome |
|---|---|
| (topic name, partition, offset) | A recreated topic reuses offsets, and its records would be excluded as resends. |
| (topic id, partition, offset) | The first plan. Kafka does not sync by default, so a power loss or an unclean election truncates a log, and new messages take offsets that were already billed. |
| **(topic id, partition, leader epoch, offset)** | Kafka's own replication identifies a message this way. It costs one more interval in the sequence index per leader change. |

`KafkaIT.billsReusedOffsetsOfATruncatedLog` cuts four billed messages off the broker's segment file and then produces ten.
The consumer's epoch validation finds the divergence at offset 3, and 17 records are billed.

A `ConsumerRecord` does not carry its topic id, and a subscription follows the name. A consumer that was paused while
the topic was recreated could bill the new topic's messages under the old id, and later again under the new one. So the
source asks the admin API for the ids after every non-empty poll, and starts over if they changed. Polls are large, so
that is one request per thousands of messages. Committed offsets carry the topic id in their metadata, because a late
commit can reach the new topic. What remains is a broker that serves stale metadata for as long as the new topic takes to
pass the old position; the manual says so.

## Unused offsets

Every transaction leaves a marker. At 10 transactions/s in each of 24 partitions that is 864,000 gaps an hour, against a
limit of 100,000, and each is an interval that coordinators keep forever.

| option | outcome |
|---|---|
| Renumber densely, with the count in the committed metadata | After compaction, a second read numbers the same message differently. Unsound. |
| Exempt gateways from the limit | The index grows without bound. |
| A new kind of run in blocks, plans and manifests | Exact counts, but it changes every durable format and the control totals. |
| **A placeholder body in an ordinary frame** | Only the validator and the map stage know it. The ids are planned, deduplicated and counted as filtered. |

The price is that empty ids count in `record_count` and cost the map stage a row each. Filling every unused offset would
double that count on a topic whose records all have their own ids, and a compacted log can skip billions. So a gap is
filled only when a later message needs its offset as an id, and only up to one frame (65,536). A longer one stays open,
which happens at most once per 65,536 offsets. The end of the filled range is committed with the offset, so a restart opens no gap.

Frames are sent in id order. Sending a poll's data frames before its placeholders would make each of them a gap for the
receiver's limiter, although the index would end up dense. `KafkaIT` runs 90 transactions under a limit of 20 openings.

## Undecodable messages and expiry

A dead-letter topic would need a Kafka transaction to be exactly once, and would hide the message from reconciliation. A
placeholder with a reason uses the message's position as its id, so the sequence index makes the reject unique. A reason is
allowed only on a one-id frame; otherwise a 4 KiB frame could expand to 256 MiB of rejects.

A record with `stream_id` or `sequence` but an incomplete id is rejected rather than given its offset: one misspelled field
would otherwise turn every resend into a double charge.

Expired offsets are not declared empty, since they may have held records. A counter is lost with its process, so the alarm
is also a reject row, acknowledged before the source commits past the range.

## Measurements

`KafkaBenchmark`: 24 partitions, LZ4, 2 million subscribers, everything on one shared 32-core machine. All runs were exact.

| offered | message | consumers | result | source CPU |
|---|---|---|---|---|
| 0.9 M/s, 30 s | one record, no id | 6 | kept up | 1.1 cores |
| 2 M/s, 60 s | one record, no id | 8 | load average up to 157 from other work: 29 M records behind at 34 s, caught up at 4.5 M/s, then slowed with the producers | 154 s in all |
| 2 M/s, 60 s | one record, no id | 8 | kept up from 6 s on; at most 2.2 M behind, sampling delay included | 2.2 cores |
| 2 M/s, 60 s | 50 records with ids | 8 | kept up from 8 s to 58 s; then thousands of unrelated threads started, and the producers stalled too | 2.0 cores |

A record costs the source about 1 µs in either format, so the JSON parser probably dominates and not the Kafka client; it
was not profiled. A binary message format was not needed for the target, and was not built.

`KafkaFaultsIT` was exact on its first run (203,000 records, 92 rejects). By hand, sources with the classic and with the
`consumer` group protocol both outlasted a 45 s broker outage. Several brokers, SASL and TLS towards Kafka were not tested.
