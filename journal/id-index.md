# The id index packs old intervals, and changes off the main loop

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
`StreamTimes` kept every stream until its idle timeout, and each cut scanned and each snapshot encoded all of them. It now tracks 131,072; the others of a batch share one row with their least time.

## Applying a cut

**The first design kept everything on the main loop,** and only ended a cut at 45,000 intervals and let a follower yield between entries. 40,000 sites sent the even sequences 0 to 218, and then 0 to 219 while
the ledger was stopped. 0.1 had 17 elections in the first step, on 3 cores, and never published the second. That design accounted for all 13.2 million records in 171 s on 8 busy cores, but with 17 elections in the second step.
Raft's responses and the check that its loop is alive waited in one queue with the entries, so a follower that was 400 ms behind fell silent even though it yielded.

| Option | Outcome |
|---|---|
| The leader and the metadata on a loop of their own | Not built: every message of the leader would change threads. |
| Raft on its own loop and connections | Not built: it needs a second listener or a handover of sockets. |
| **A state thread owns the index and the stream times while it prepares a cut** | Chosen. It also encodes and loads snapshots. The main loop completes the plan and copies the list of pending resends; Raft's messages no longer wait for either. |

The wrong guess had been that another thread needs a second copy of the pending resends. It only lists the exclusions, and the main loop adds them. A search of the layers no longer counts as six intervals.
These changes were measured only together, in one run each on an otherwise idle 8-core VM that held the whole cluster:

| Case | Before | After |
|---|---|---|
| The resend over gaps | 17 elections, 171 s on busy cores | none, 126 s |
| One-record streams with random ids | 12 elections over 11.4 million | **none over 100 million**, in 961 s; 170,000 a second at first and 95,000 at the end |

At 100 million streams the index took 1.10 GB, a coordinator's live heap 1.51 GB of 4 GiB, and the shard's 1.14 GB. The longest collection pause was 132 ms. Resends into the first, a middle and the last streams were
recognized, also after a restart of all nodes, which took 43 s.
In a second run, a follower that was emptied at 31 million streams caught up within 25 s under the flood, without an election. **Memory still grows by 11 bytes a stream.** Layers on disk have become possible, since a search no longer runs on the main loop.

**The resend over gaps is not free of elections.** Later runs of it had 0 to 5, five of them under a profiler. Verifying resends kept the leader's main loop 80% busy, for up to 0.5 s at a time.
Two scans per batch, of all pending ranges and of all queued verdicts, took a third of that and were removed. With pages of 8,192 ranges instead of 16,384, three runs had 1, 0 and 0 elections,
and the loop's longest delays were 0.19, 0.17 and 0.31 s. Verification would have to leave the main loop too.

Two limits were found on the way, by reading. A follower refused a snapshot of over 65,536 chunks, which a larger heap reaches. And the shard encoded its packed streams into one array every 256 batches, which
fails at 2 GB; it now writes them segment by segment, and only once the summaries since the last checkpoint reach a quarter of their size.

## The limits

A receiver sees only its own frames, so a site behind a load balancer appears to open a gap with each. The cluster's limit therefore uses the leader's count of intervals, and only lowers the sites' rates while it is exceeded.
With three receivers, a site with random sequences was admitted 300,000 records and then deferred, with an alarm that named it, while another site opened a stream.

A flood from over 65,536 site ids evicted its own buckets, and so was never limited. At the cluster's limit, sites that a receiver does not know now share a bucket, and a site that has continued a stream stays known.
Buckets by a hash of the site id were rejected: the flood would empty those of the healthy sites.
