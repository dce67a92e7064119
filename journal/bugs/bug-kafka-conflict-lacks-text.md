# After a restore of Kafka, the reject of an undecodable message lacks its text

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** The new message became a `sequence_conflict` without its text, which is lost once Kafka deletes the message.

**Cause.** The text is part of a source error's reason, which [the conflict](bug-kafka-reject-ids.md) replaces.

**Why it is open.** Keeping both changes the rejects of a batch, and so needs a new plan version. It was not built.

**Test.** `known-bugs/reject_after_kafka_restore_lacks_text.py` is expected to fail, and passes with `--control`.
