# A Kafka reject kept only the start of its message

Found by an independent, model-run test of the connectors. Of 50 records in one JSON array, the reject kept 8, and the offset was committed.
With the default options, one record without an id stopped its partition until retention deleted the valid records behind it.

**Cause.** A position gives one id, and a reason holds 4,096 bytes. `stop` was the default because a reject lost text.

**Fix.** `RejectedText` splits the text into apparent records and parts of 2,048 bytes, and `MessageRejects` gives each a reject. The first keeps the position's id, so a message
that release 0.4 rejected is still a duplicate. The others get ids from the position, under a second site id, because the registry lists all streams of the topic's own site. The default is now `reject`.

**Tests.** `FrameEncoderTest`, `regressions/kafka_reject_truncates_records.py`.

**Cost.** A topic without any ids now becomes rejects unless the first run has `--missing-ids=offset`.

## A stream for each message

Another independent, model-run test found that the first version's ids, which had a stream for each message, reached `max_site_openings_per_hour`. The rejects and the group's commit then waited for hours.

**Fix.** Messages of one partition and epoch with about equally many further rejects share a stream. It gives each offset 2^n sequences, and the source declares up to 4,096 unused ones in a row empty.
Release 0.4 has no such ids. A stream for each index within a message would have opened up to 4,095 gaps for one message.

**Test.** `FrameEncoderTest.givesTheFurtherRejectsOfNearbyMessagesConsecutiveIds`, which found three streams without the fix.

**Cost.** The empty ids count as `filtered`. A message that is further from its predecessor still opens one gap.
The ids no longer depend on the content, so at a position that a restored Kafka uses again, all of a message's rejects are conflicts without the text, as its first already was.
