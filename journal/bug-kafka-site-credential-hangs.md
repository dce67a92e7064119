# A Kafka source with a site's credential hung

An independent, model-run check gave a source a site's credential, although the manual names a gateway's. It billed none of 10 messages with a registry prefix, committed nothing after an invalid one, and never exited.

For such a message, the source [asks the leader](bug-kafka-rewind-across-upgrade.md) about the site id that it derives from the topic. The leader answered 403, which the source took for a missing leader.

A first fix made the source exit at that message, with an error that asks for a gateway credential. Another such check noted that the previous release billed these messages.
The source now reads from the cluster's history whether release 0.1 has planned a batch. If not, there is no such correction, and the check's scripts bill 10 of 10. See `KafkaIT.billsARegistryPrefixWithASiteCredential`, which replaces the test of the exit.

In a cluster from 0.1 the source still exits, and the message stays in Kafka. Not asking would bill a corrected message twice, and answering would show one site another's ids. `SiteCorrectionCounterTest.countsCorrectionsInAClusterOfVersion1` is expected to fail.
