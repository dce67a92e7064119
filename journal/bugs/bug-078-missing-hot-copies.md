# A shard got no copy although a node was up

Found by an independent, model-run test of the ledger. With the other domain's node down, a live node in the holder's domain never took over. Separately, a seed that lasted over 3,600 batches was repeated for ever.

Copies were selected only in other domains. The holder also applied its limit on lag to a copy that had just been seeded.

A node of the holder's domain now keeps a copy while all others are lost; `ledger_copy_missing` stays, since the domain's loss would still cost a rebuild. A seeded copy is exempt from the limit for as long as the holder has the history.

`ShardReplicasTest.rebuildsInTheHoldersDomainOnceEveryOtherNodeIsLost` and `CopySourceTest` show it.
