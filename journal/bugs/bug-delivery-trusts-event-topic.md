# `tally deliver` did not compare the event topic with its cursor

Found by independent, model-run tests of the connectors and of the manual's assumptions. After a broker lost the end of the event topic, the delivery continued, and consumers missed 100 events.
A second cluster repeated the first one's keys. A clock that had been a day ahead stopped the delivery for a day.

**Cause.** The only check looked for events with a later timestamp than the cursor's, so every transaction needed a greater timestamp. A delivery without a cursor skipped it.

**Fix.** A header of the cursor's message has each partition's end offset, and the offset and key of its last event (`PartitionMarks`). Each start and retry compares them with the topic, and each commit with the offsets that Kafka assigns.
Timestamps are the clock's. A delivery without a cursor refuses a topic that has its keys, or another cluster's cursor. The header [waits for feature level 5](bug-additions-at-level-4.md), and earlier cursors are still checked by timestamp.

Two clusters whose first deliveries start within the same second can still both pass that check.

**Tests.** `DeliverIT`, `regressions/second_cluster_delivers_to_same_topic.py`, `regressions/corrected_clock_stops_delivery.py`.

**Cost.** Each transaction waits for its events' offsets before it writes the cursor. The first start reads the whole topic.

## Marks without a last event

Another independent, model-run test upgraded a delivery from release 0.4, and recreated the topic. The next delivery exited with 0, and the topic had 10 of 110 events.

**Cause.** After an upgrade or a reset, a mark has only an end offset until its partition gets an event, and the checks compared only the last event's offset.

**Fix.** Such a partition must not end before the stored end offset (`Mark.getMinEndOffset`). `PartitionMarksTest` shows it.

**Cost.** The loss of only another writer's messages there also stops the delivery.

## Refilled and missing partitions

Suspected by an independent, model-run reading of the fix, and reproduced by the tests below, which failed without the fix. The delivery continued after each loss.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A recreated topic has fewer partitions. | The checks visited the topic's partitions instead of the marks. | A missing partition counts as empty. | `PartitionMarksTest` |
| Other writers refill a partition while the delivery runs. | A commit compared only offsets, and then replaced the mark. | `MarkReader` reads each event whose mark a commit replaces, and all marked events once a minute. | `DeliverIT` |
| They refill it after a reset or an upgrade. | The mark named no event. | The first commit searches each partition backward for its last event. | `DeliverIT`, for a reset |

**Cost.** Each transaction with events makes one more offset request and fetch to each broker. A reset reads all of a partition that has no event of the output.
