# A restarted coordinator on a slower link never caught up

An independent, model-run test of storage found it. A follower on a 50 Mbit/s link received 580 MiB in 110 s and installed no snapshot.

Each new snapshot restarted the transfer. Their interval followed the bytes that the last one wrote, which omit reused chunks, but a follower needs all chunks.

While a follower lacks entries that the next snapshot would drop, the leader now postpones it until the log has grown by the whole image's size, or by a sixteenth of its heap.
That alone left the real case failing, with its link saturated. MicroRaft resends on a timer, so `RepeatFilter` drops a large message whose earlier copy is still in transit. The follower then caught up in 9 s in three runs of three.
The cost is a longer log on the leader while a follower is down. A link must still carry about twice the log's rate, and more if the image exceeds that share of the heap.

`RaftMetadataLogTest.finishesASnapshotTransferThatOutlastsTheSnapshotInterval` and `sendsALargeEntryOnceWhileItIsInTransit` show it.
