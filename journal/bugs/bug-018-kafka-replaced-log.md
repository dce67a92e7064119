# The Kafka source skipped messages of a replaced log

Independent, model-run tests of the connectors found three cases. Each ended with no lag and no alarm.

| trigger | billed | cause |
|---|---|---|
| A broker lost the end of an idle partition | 50 of 150 | An empty fetch reports its offset without a leader epoch, and the source committed that. |
| Two unclean elections | 0 of 50 | The source resumed at the end of the common epoch, which it had left earlier. |
| Kafka was restored from a copy under a running source | 50 of 150 | The restored broker used the same epoch again, and only epochs were compared. |

A position now changes only when its offset advances, and carries the offset and checksum of the last message that was read, also in the commit's metadata
(version 3). After a start, a seek, a change of epoch or any new connection, the source fetches that message again before it accepts another. If it differs,
or Kafka reports a divergence in an earlier epoch, the source reads from the log's start, or from where an operator had the group start.

This costs one more fetch for each partition and connection. Reading from the start makes records whose originals are no longer retained
`unverified_duplicate` rejects. A commit of an older release has no checksum until a source has read its last message once.

`PartitionCursorTest.keepsItsLeaderEpochAfterAnEmptyFetch` shows the first case, and `KafkaLogDamageIT` the others.
