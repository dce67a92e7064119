# Field names of earlier Kafka messages had valid ones rejected

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** With one ignored name such as `sample_2026-01-01T00:00:07Z` in each message, 168 of 48,000 were rejected as invalid JSON.

**Cause.** A consumer's messages share Jackson's symbol table, which threw once its slots for colliding names were full.

**Fix.** `FAIL_ON_SYMBOL_HASH_OVERFLOW` is disabled, so the table grows or is cleared instead. That holds for files and HTTP bodies too.

**Test.** `FrameEncoderTest.acceptsMessagesWhoseIgnoredFieldNamesCollide` failed without the fix.

**Cost.** Colliding names are searched linearly, up to the table's fixed maximum. The test's 20,000 crafted messages take under 5 s.
