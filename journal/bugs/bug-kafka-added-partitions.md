# Added Kafka partitions were billed twice, or read minutes later

An independent test with real brokers found both cases.

**A mirror with fewer partitions.** `tally kafka adopt --replaces` accepted a mirror with one partition for an original with two. The mirror then gained the second partition and its copies, which were admitted from offset 0: 160 records for 110.
`adopt` now refuses a topic that lacks a partition with an end offset above 0. Admitting no later partition of a mirror was rejected, because every new partition would then need an adoption.
The test is `TopicRegistryTest.refusesAMirrorThatLacksABilledPartition`.

**A running source.** It had not read an added partition after 90 s, because a Kafka consumer refreshes its metadata every 5 minutes. Nothing was lost or late, but the source's hold kept all windows open.
The source's default `metadata.max.age.ms` is now 5,000. The test is `KafkaAdoptionIT.readsAPartitionThatIsAddedWhileTheSourceRuns`.
