# `kafka adopt` accepts a wrong offset that follows an equal message

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** An offset that was 20 too low billed 220 records for 200.

**Cause.** [The check](bug-kafka-positions-only-in-kafka.md) compares the checksum of one message's value.

**Why it is open.** More checksums in the logged position would make it rarer, and change its format. No number of them suffices for a run of equal messages. No further fix was tried.

**Test.** `known-bugs/wrong_mirror_offset_among_equal_messages.py` is expected to fail, and passes with `--control`.
