# Kafka rejects were identified only by their position

Found by independent, model-run tests of the connectors and of corrections. A truncated record was billed by its correction and by its resend. A mirror offered corrected rejects again.
After a restore of Kafka, new undecodable messages at used positions counted as duplicates.

**Cause.** A position says nothing about the usage in a message, and any two source errors with one id were duplicates.

**Fix.**

- A fragment with a whole id is rejected under that id, so a resend is a conflict.
- A reject that may be billed under another id has `possible_copy` in its reason, and keeps its own id in an export. Requiring `adopt` for every mirror would have broken the documented failover of records with ids.
- The reason has a checksum, and `RecordComparator` reports a conflict if two differ. That conflict does not hold the new text, which is still in Kafka at the reject's `sequence`.

Ids from the content alone would have merged equal messages, and opened a stream for every reject.

**Tests.** `FrameEncoderTest`, `TopicRegistryTest`, `RecordComparatorTest`, `regressions/mirror_repeats_corrected_rejects.py`.

**Cost.** The resend of a truncated record is no longer billed by itself: the operator corrects the reject, or bills the conflict.
