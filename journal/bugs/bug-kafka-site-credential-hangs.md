# A Kafka source with a site's credential hung

An independent, model-run check gave a source a site's credential, although the manual names a gateway's. It billed none of 10 messages with a registry prefix, committed nothing after an invalid one, and never exited.

For such a message, the source [asks the leader](bug-kafka-rewind-across-upgrade.md) about the site id that it derives from the topic. The leader answered 403, which the source took for a missing leader.

A first fix made the source exit at that message, with an error that asks for a gateway credential. Another such check noted that the previous release billed these messages.
The source now reads from the cluster's history whether release 0.1 has planned a batch. If not, there is no such correction, and the check's scripts bill 10 of 10. See `KafkaIT.billsARegistryPrefixWithASiteCredential`, which replaces the test of the exit.

In a cluster from 0.1 the source still exited. Not asking would bill a corrected message twice, and answering every request would show one site another's ids. The leader now answers a site's credential for the correction streams of site ids from 2^40 on, except those that hold markers (`TopicCorrections`). With real processes, the source then exited at a corrected message, whose reject it may not repeat; it now omits that reject (`FrameEncoderTest.sendsNothingForACorrectedMessageWithASiteCredential`).

The cost: a site that knows such a site id and one of its stream ids can learn which of its sequences were corrected, but no value. For one topic id in 2^23, the site id is smaller, and the source exits as before.

See `SiteCorrectionCounterTest.countsCorrectionsInAClusterOfVersion1`; the `KafkaIT` test checks what the leader answers and refuses.

An independent, model-run test of the clients showed that a line without a valid id still ends such a source in any cluster, as at `cb435ba5`. Its reject has the topic's site id, which the worker refuses; the message stays in Kafka. No fix was tried: under another id, a gateway's source would reject the message a second time, and both could be corrected. `KafkaIT.rejectsAnUndecodableMessageWithASiteCredential` is expected to fail.
