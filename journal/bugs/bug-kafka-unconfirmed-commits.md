# The Kafka source committed records that were only acknowledged

Found by a model's reading of the manual, which said that records beyond 131,072 ranges are committed on their acknowledgement. A restore could then lose records behind a committed offset.

**Cause.** `PendingOffsets` bounded its memory by dropping ids, and kept their positions. It also dropped an unanswered query if no position waited for it.

**Fix.** No id is dropped, and the consumer pauses while the set is full. Ids behind an unacknowledged send are queried at once, so a limited site does not fill the set.

**Test.** `OffsetCommitterTest`. Without the fix, `confirmsEveryIdBeyondTheRangeLimit` failed because the last id was never queried. No test on real processes fills the set.

**Cost.** During an outage of the ledger or the archive, a consumer stops after 131,072 ranges. Its messages wait in Kafka.
