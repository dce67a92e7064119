# The id index packs old intervals, and a cut's work on it is bounded

Closed streams move into immutable, sorted layers that are also the snapshot's chunks. Openings are limited on real intervals, for each site and for the cluster.

In 0.1 a closed stream took 78 to 88 bytes on every coordinator and shard, and a gap about 150. At 14.6 million streams each snapshot caused elections. One site with random sequences was never
limited, because a receiver knew only a stream's lowest and highest sequence; it caused 343 elections and filled the heaps at 25 million records.

## The representation

| Option | Bytes per closed stream | Why not |
|---|---|---|
| 0.1's tables | 78 to 88, measured | Every snapshot and restart encodes or hashes all of them. |
| Copy-on-write pages of 64 intervals | about 13, calculated | 700 bytes of old-generation garbage per insertion, and 1.5 million pages to list at 100 million streams. |
| Files on disk | none in the heap | Applying a cut would read the disk on the loop that sends heartbeats. |
| **Layers in segments of 32,768 intervals** | 11.3 at 11.4 million streams | Chosen. A merge touches one segment, and a snapshot copies nothing. |

Most of what remains is the random stream id, so memory still grows with closed streams. Plans do not depend on what is packed. The ledger packs when its dictionary has 524,288 streams, and records that in the batch's summary.
The log between snapshots was as long as the snapshot, and two such lengths are in memory; it is now a sixteenth of a large one.

One-record streams with random ids were sent as fast as an 8-core machine took them. With cuts of 45,000 new streams, the epoch rose by 57 in three minutes; stack samples showed the searches of the layers.
With a search counted as six intervals, it rose by 12 over 11.4 million streams, in three bursts, and the shard's live heap was 170 MB. **The coordinator's was 930 MB, of which the index is 130 MB.**
`StreamTimes` keeps every stream until its idle timeout, and each cut scans and each snapshot encodes all of them; that it causes the bursts is an inference. 100 million streams were not run.

## Applying a cut

Moving the work to another thread would need a second copy of the pending resends, which the leader reads. The leader instead ends a cut once it adds or overlaps 45,000 intervals, and a follower yields between slow entries.

On 8 busy cores, 40,000 sites sent the even sequences 0 to 218, and then 0 to 219 while the ledger was stopped. 0.1 had 17 elections in the first step, on 3 cores, and never published the second.
Now all 13.2 million records were accounted for in 171 s. Two runs had 1 and 0 elections in the first step, but **17, and 2 in its first 45 s, in the second**. Collection pauses stayed below 120 ms.
The likely cause, not profiled, is the million pending resend ranges, which each snapshot encodes and each release visits on the main loop.

## The limits

A receiver sees only its own frames, so a site behind a load balancer appears to open a gap with each. The cluster's limit therefore uses the leader's count of intervals, and only lowers the sites' rates while it is exceeded.
With three receivers, a site with random sequences was admitted 300,000 records and then deferred, with an alarm that named it, while another site opened a stream.
