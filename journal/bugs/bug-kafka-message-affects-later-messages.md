# One Kafka message made the source reject later valid messages

**Found by** an independent, model-run test of the clients and connectors, at 98b8f0a2.

**How it showed.** After a message with `tallystream_strict` and one with an unknown field, 100 of 100 valid messages became rejects. A message that misspelled two appended fields got the next message with an unknown field rejected.

**Cause.** `JsonMessageReader` reused one `FieldNames`, which remembers the unknown names of a file.

**Fix.** Each message starts without them.

**Tests.** `regressions/strict_marker_rejects_later_messages.py` and `regressions/misspelling_rejects_next_message.py` failed without the fix. There is no cost.
