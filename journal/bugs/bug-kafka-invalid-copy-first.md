# An invalid copy displaced a valid Kafka record

Found by an independent, model-run test of the clients and connectors. If one poll read a valid record and a later invalid one with its id, the valid one became a conflict.

**Cause.** `FrameEncoder` sent placeholders before records with the same first id. **Fix.** It sends records first. **Test.** `FrameEncoderTest`. It costs nothing.
