# A Kafka source with a site's credential hung

An independent, model-run check gave a source a site's credential, although the manual names a gateway's. It billed none of 10 messages with a registry prefix, committed nothing after an invalid one, and never exited.

For such a message, the source [asks the leader](bug-kafka-rewind-across-upgrade.md) about the site id that it derives from the topic. The leader answered 403, which the source took for a missing leader.

The source now exits at that message, with an error that asks for a gateway credential. The message stays in Kafka, and plain valid messages with the site's ids still work.
The previous release billed these messages without asking. Doing so again would bill one twice if its reject of 0.1 was corrected.

`KafkaIT.refusesARegistryPrefixWithASiteCredential` shows it.
