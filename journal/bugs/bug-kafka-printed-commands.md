# The Kafka source printed commands without their required options

An independent, model-run test of the connectors ran the quoted `tally kafka adopt`, which was a usage error.

**Cause.** The messages were constants. **Fix.** `CommandHints` adds the source's own options to `adopt` and `confirm-epoch`. **Test.** `TopicRegistryTest`. It costs nothing.
