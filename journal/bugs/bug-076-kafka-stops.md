# Three ways in which the Kafka source stopped

An independent, model-run test of the connectors found them.

**A recreated topic was never read.** The closing consumer committed the old topic's position under the same name. Its successor read that commit, and so
ignored every leader with a lower epoch. Commits are now read through the admin client, and a consumer that does not fetch a readable partition for 30 s is
replaced. `KafkaLogDamageIT.readsARecreatedTopicDespiteALateCommitWithAHigherLeaderEpoch` shows it.

**A backlog of 150 MiB exhausted a heap of 2 GiB.** Kafka bounds a poll by messages and compressed bytes. `PollBudget` now ends it after 8 MiB of
decompressed values. `KafkaIT.readsABacklogThatDecompressesToMoreThanItsHeap` shows it.

**Two limited sites stopped all others.** One such poll queued more of their frames than the consumer's total bound. Smaller polls avoid that for two sites.
If more sites fill the bound, the consumer discards their frames, starts again from its commits and defers them together, at the cost of a rebalance.
`SiteDeferralTest` shows it.
