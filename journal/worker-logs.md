# Blocks and checkpoints share one record store, and copies are pulled

One small layer of deletable records over the write-ahead log serves both kinds of data, and one paged fetch serves new checkpoints, repair and single-copy tails.

Except where figures are given, these choices were made by reasoning from the hardware study; see also [group-commit.md](group-commit.md).

## Checkpoints: a file each, or a log?

A file per checkpoint is the obvious design, and deleting is trivial. But a new file is a buffered append (1.9 to 4.7 ns of CPU per
byte in the hardware study, against 0.36 for overwriting a recycled file) and needs a directory sync. With 90 million keys, three copies
are several gigabytes per checkpoint cycle. Overwriting per-checkpoint files in place would need three syncs each to keep an old header
from describing a new body.

A log has neither cost, and brings one problem: a single long-lived record keeps its whole file. `LogMaintainer` rewrites the live
records of the sparsest file once such pinned bytes exceed the live bytes plus two files. In steady state records die in the order
in which they were written, and nothing is rewritten.

The two logs are separate so that a 2 MB checkpoint write never sits in front of a block's sync.

Deletions are not logged. A record that reappears after a restart is reported, and the leader orders it deleted again.

## Push or pull?

Pushing a new checkpoint's chunks to its holders saves one round trip, but the messenger drops what overflows its queue, and a
cluster with few partitions has checkpoints of hundreds of megabytes. Push would have needed its own window and retransmission.
Repair needed a paged pull anyway, so the author now only offers a checkpoint and serves it from memory. One page is in flight per
transfer, and the next is requested after the sync, so a slow disk slows the transfer instead of filling memory.

## The disk reserve

A fixed reserve is wrong in both directions. Eight workers on one disk each see the same free space and would all count on the same
gigabyte, while a reserve larger than a small file system refuses everything. The reserve is therefore one more checkpoint of what the
worker holds, times the workers on the host, plus a fixed part capped at a quarter of the space.

Recycled files count as used space. Without a rule for them, a full disk would stay full after the release that emptied the log, so they
are deleted when space is short. `BlockStorageTest` fills and drains a small disk three times, and found a bug in the first rule,
"delete them below the reserve": a release that left the free space just above the reserve kept them, and the emptied worker refused
input again after 3 frames instead of 50. They now go at twice the reserve.

## Limiting streams and gaps

Each gap costs the coordinators an index entry forever, but only they know whether a frame opens or fills one, and they must plan
whatever was acknowledged. So the limit sits in the receiver and is approximate.

| option | problem |
|---|---|
| charge every frame that does not continue its stream | A shuffled file, and a burst of resends, exhaust the budget although they leave no gap. |
| keep each stream's exact interval set | Unbounded memory, and still wrong once a site has used two receivers. |
| **keep each stream's lowest and highest sequence; charge frames that do not touch that span** | A site that splits the inside of its own span is not charged. |

The limit protects against a broken site, such as one that opens a stream per record. It is not a hard bound against a hostile one
that holds a valid credential.

## Restart: summaries instead of a scan

The first version verified every record at start-up. A restart of all nodes must produce a batch within 10 s, and a worker may hold
2.5 GB. Opening a log of that size (44,000 records of 60 kB) took 3.6, 5.4 and 5.3 s straight after writing it, and 4.7, 23 and 46 s after
evicting it from the page cache, on a machine whose cores and disk were overloaded by other work. Eight workers would do that at once.

Reading only the record headers would not help, since read-ahead fetches the data between them. Each finished file therefore gets a
summary of its live records, 30 to 35 bytes each, and recovery reads only the summaries and the last file: at most 32 MB per log.
A small real cluster (4 workers, 2 MB files, 250,000 records/s) whose nodes were all killed stalled for 3.2 s and stayed exact; the full size was not timed.

The price is that damage in a finished file is no longer found at start-up. Reads verify the checksum and the key, and the first scrub
pass started after 5 s at eight times the normal rate. [promise-check.md](promise-check.md) says why it now starts at once.
