# Preliminary study: the starting design

The design that the first code was written against, with its reasons; nothing here was measured on a running pipeline.

## The problem

A carrier needs every acknowledged record billed exactly once at 2 million records/s, through crashes of any node.
The required family of design is receiver-logged, lineage-recomputed micro-batches, as in Spark Streaming. That system
does not give the guarantee, for reasons that each became a design decision:

| Spark Streaming | Consequence | Decision |
|---|---|---|
| A resend after a lost acknowledgement becomes a second block | at-least-once | record ids and an exact sequence index |
| Acknowledgement waits for the driver's log, which is flushed and not synced | no driver, no ingest; power loss drops data | fdatasync in two failure domains; a batch is a cut of log offsets |
| The driver grants commit permission from memory | stale tasks can write | the ledger checks epoch and id in the write's own transaction |
| Executors and their state die with the driver | long recovery | hot standby coordinators; workers keep their state |
| Every task is scheduled centrally in every batch | scheduling bounds the batch | standing partition owners; one launch message per worker |
| The first batch after an outage takes the whole backlog | memory exhaustion | capped, pipelined batches |

The central idea: every durable fact is immutable and every attempt is safe to repeat. Blocks and plans never change, and
state at batch *b* is a pure function of plans 1..*b*. No safety decision rests on a worker saying that it lacks
something, so failure detection affects only speed and can be aggressive.

## Rules that small explicit-state models forced

Models of the block log, the cut, checkpoints and the ledger lost or stranded data without each of these. Execution,
failover and timing were not modelled.

1. *Durable* means synced in two failure domains, everywhere: for acknowledgements, for planning and for release.
2. Every holder keeps reporting its unplanned blocks, whatever the status of their writer.
3. If a segment's cursor is ever dropped, it may only be raised to a replica's retained start, and blocks that hold only
   resends must never be read. (The implementation avoids the rule: see [block-intervals.md](block-intervals.md).)
4. *Published* means published on every shard, and each read is as of one batch.
5. The leader logs its intent to publish before it calls a shard. A restarted shard refuses everything until a leader
   that confirmed its quorum after seeing the shard's start nonce has fenced it, and refuses reads below the logged batch.

## Left open

Recomputing one partition scans every block since its checkpoint. Retained slices, a changelog or a warm standby would
shorten the stall at a cost in CPU or memory: see [recovery.md](recovery.md).
