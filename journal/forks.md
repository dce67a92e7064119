# A history is a list of random branches

## Problem

Release 0.1 compared copies by batch number. After a restore of some data directories, a later rebuild of the ledger billed one record twice and lost another,
with "Balanced" and no alarm. After a copy of a running cluster, the audit said 540,000 billed and the totals held 520,001. With coordinators and ledger
restored or emptied together, batches were published again with other content, although the workers had seen the originals.

## Identity

| Option | Cost | Outcome |
|---|---|---|
| Compare plan hashes | None | Only retained plans can be compared, and an audit trail or a Kafka offset is usually older. Kept as a second check. |
| Keep every plan hash | 8 bytes per batch: 250 MB a year at one batch a second, in every snapshot (computed) | Rejected. It also misses lost intents, releases and membership changes. |
| A random id per leader, and a link in every entry | About 16 bytes per leader in the snapshot, and 14 per entry (computed) | Chosen. A log can only lose entries across a change of leader, so a branch and a count identify any prefix for ever. |

A checkpoint's key has a fixed size on disk. Its random image id now carries the branch in its upper half, so the format stays and 0.1's checkpoints open;
the price is one full image per partition after each change of leader.

A worker writes its mark at most twice a second, and the workers of one host at most 100 times. Only deletions wait for that write.

## Logging the fork

A leader confirms its quorum before it declares a fork, because a deposed leader also sees copies that are ahead.

| Option | Outcome |
|---|---|
| Log nothing, since the log is the copy in doubt | Built first. A new leader ran, and published other batches, while the nodes that had seen the lost entries were down. |
| Log a flag | It would outlive putting the right directories back. |
| Log the disagreeing nodes | Chosen. A later leader starts from that list, and removes a node only by comparing it. If the coordinators' own directories are put back, the entry goes with the log that was wrong. |

## The way out

Replaced by [rolling forward](roll-forward.md). This section describes releases up to 0.3.0.

Only the log's history can continue, because the id index exists nowhere else. It needs the checkpoints that its release names; once the workers have deleted
them, the ledger cannot replace them, since it has no private fields. The command then refuses and names the alternatives.

Shards and running workers hold a higher epoch than a restored log's term. The resolution logs an offset, and the epoch is the term plus that offset, so that
no rule about epochs changes. A shard whose epoch is at most the offset has not been fenced since, which makes the order to discard safe to repeat.

The export runs each store's own recovery on a view of the directory whose writes stay in memory, rather than a second parser per format.

## Wrong guesses

- Deleting abandoned checkpoints once is not enough: a deleted record reappears at recovery until its file is gone. After a resolution, a foreign checkpoint is deleted again and is no evidence of a fork.
- Published batches are not enough either. Unpublished commits of a lost plan could pass the control totals of the batch that takes its number, so they count too.
- A test expected the abandoned records to stay unbilled, and found 107 of them billed. Its sites resent old records at random; with resends off, the count is exact.

## Not closed: a replaced ledger node that still runs

A shard that was fenced once answers reads until it is told otherwise. A lease only bounds that by clocks, and stops reads in every election. The sound rule is that
a majority of the coordinators confirms each read against a logged assignment, which is part of ledger failover.
