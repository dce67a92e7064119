# `check.crcs=false` billed a corrupt batch

Found by an independent, model-run test of the clients and connectors: a flipped bit billed 900 bytes for 100.

**Cause.** The property was not among the required ones. **Fix.** The source refuses any value but `true`. **Test.** `FrameEncoderTest`. It costs nothing.
