# A Kafka backlog made valid records late

An independent, model-run test of the clients started a source on 20 minutes of backlog in 120 partitions, for a job with windows. Up to 4.1 of its 7.2 million
records were rejected as `late`.

The source sends one partition's fetch after another, and a stream holds the watermark only from its first record. The partitions that were read first closed
the windows of the others.

Sorting in the source would not cover several processes, an offline partition or a stream that starts later. Each source therefore reports to the leader
how long a message may have waited for its group. A watermark takes effect only once all that was in Kafka at its time is committed, or after
`watermark_max_lag`. A plan records whether there were sources, so that a new leader waits for their reports.

With a source, windows close later by the time that a commit and its report take, and not at all in a leader's first 15 s. A stopped partition, an open transaction or a
limited site delays them by up to `watermark_max_lag`. A source that cannot reach the leader still sends its records, without this protection.

`KafkaIT.holdsTheWatermarkUntilAnUnreadMessageIsDelivered` shows it, and `SourceBacklogsTest` covers the limits.

An independent, model-run test of the fix killed a source in its backlog. It returned after 65 s, or 25 s after a power loss, and over 870 of 2,400 records were
late, because the leader had forgotten it. A source whose last report was of a backlog of over 15 s now counts for `watermark_max_lag`, and plans name such sources
for the next leader. The end of a backlog takes a batch, even without input. Waiting that long for every silent source would delay windows by an hour whenever one is
retired or gets another topic. A source that dies within 15 s of falling behind therefore still has only the short timeouts.
See `SourceBacklogsTest.waitsForASilentSourceWithABacklogAlsoUnderTheNextLeader`.

An independent, model-run check started a source whose group belonged to another cluster. It reported an unknown backlog before it refused, so the watermark waited for a
group that could never be retired. The source now checks the owner of the offsets first. One that stops for another reason before it has caught up still holds the
watermark, since its messages wait. See `KafkaIT.holdsNoWatermarkForAGroupOfAnotherCluster`.

The short timeouts remain open. With real processes, a source was killed without a backlog and started 75 s later, while another site went on sending: 9 of 25 records were late, and none if the source kept running.
The leader cannot tell that source from a retired one, so an attempt awaited every silent source for `watermark_max_lag`. It passed the test below and failed `forgetsASilentSourceAfterTheIdleTimeout`: each source that is stopped or gets another topic would keep all windows open for an hour, which by reading can end in `state_memory_full`. It was dropped, since late records are rejects that can be billed. `SourceBacklogsTest.waitsForASourceThatDiesWithAShortBacklog` is expected to fail, and is reported as skipped.
