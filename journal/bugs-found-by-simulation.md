# Bugs found by simulation

The simulator found no wrong total, but three ways to hold fewer good copies than promised and ten ways to stop for ever, most of them in states that no hand-written test had built.

Seeds refer to the sources of the time and no longer reproduce. Rates are failures per seeds run.
Each bug was fixed in the product. The last section lists the changes to the simulator itself.

## Fewer good copies than promised

### A checksum inside a checksum cancels it

Seed 561, about 1 in 1,500. A worker loaded the checkpoint of batch 33 and got the state of batch 24.
The log record's CRC was right, and so was the checkpoint's own.

A sync had failed while a checkpoint was being written into a recycled file. The record's header and
key reached the disk; the payload at that offset was still an older checkpoint of the same length.
The record's CRC32C should have noticed. But a checkpoint chunk ended with its own CRC32C, and the CRC
of any data followed by its own CRC depends only on the length. So *every* valid chunk of that length
matched the header. The engine's check of the batch number turned this into a failing attempt rather
than wrong totals, but the worker went on listing a copy that it did not have.

The first guesses were a buffer reused after `writeCheckpoint` and a stale record location. The old
content ruled out the first, and the trace showed no compaction for the second. Salting the outer CRC
cannot help, since a CRC is linear. The inner checksum is now multiplied by an odd constant
(`Checksums.computeNestedChecksum`).

### `fully_replicated` before repair had looked

Seed 5203, 1 in 4,000. After a wipe, the leader reported `fully_replicated` while an acknowledged block
had one copy. Repair skips the newest blocks of a live writer for two rounds, because they may be in
flight. For a new leader, *all* of a live writer's blocks are new, so its first two rounds found nothing
missing. The status now needs three rounds since the last change of any worker, which delays it by
0.5 s. The audit of synced bytes caught this; totals alone would have needed a second wipe inside that
window.

### A restarted worker replicated to a removed one

Seed 266848, 1 in 100,000. The leader removed a drained worker, and the whole cluster lost power before
the operator heard of it. Workers came back with the members of their configuration file, and one
acknowledged blocks whose second copy was on the removed worker, which the operator then destroyed.
Workers now write each membership to disk before they confirm it. This also lets a resized cluster
ingest after a restart without a leader.

Seed 257207, in the same run, showed that this was not enough: the writer's disk was rolled back to
before the membership. A draining worker now also refuses replicas, so both sides would have to forget.
Seed 354938 was the mirror image: the *removed* worker was cut off from the leader, never learned of
its drain, and went on acknowledging with its own disk as one of two copies. Workers now refuse the
blocks of a leaving writer too.

## Stops that never end

| Rate | Symptom | Cause | Fix |
|---|---|---|---|
| 1 in 50 | Batches of pure duplicates for ever, and no acknowledgement. | An overloaded receiver admits the first frames of a window and defers the rest. The client closed the connection at the first deferral, before the acknowledgements of the admitted frames, and repeated that at the next receiver. | The client waits for the answers in flight before it switches. |
| 1 in 200 | A drain never ended. | The rebalancer considered only the lightest worker as a target. With standby attempts, that worker already ran the partition. | A draining worker takes the lightest target that can take a partition. |
| 1 in 800 | A false "checkpoint is missing" alarm, and no publication. | A shard was rolled back into an earlier reseed. Its seeds were older than the release, so no retained checkpoint could continue them. | The leader starts the reseed again. |
| scripted | No publication while the link between the leader and a shard was broken. | The leader had its quorum, so nothing replaced it. | A shard without fences tells every coordinator, and a follower that hears this for 1 to 2 s starts an election. |
| 1 in 4,000 | A receiver refused input for ever. | Only a timer tick ended its stalled state, and ticks were scheduled only for pending blocks and suspected peers. The last pending block expired in a tick that still counted as stalled. | It ticks while it is stalled. |
| 1 in 100,000 | The logs filled and nothing was released. | A shard fetched a batch of its audit trail in two pages, and in between tried to record the same batch from its sink, whose record was damaged. Each failure dropped the first page. | It does not record while a coordinator's copy is ahead. |
| 1 in 100,000 | A site stopped sending for ever. | After a timeout, the client returns to the old connection if that answers first. It did not restart its timer there, and the receiver then lost power without a reset. | Returning starts the timer. |
| 1 in 100,000 | Nothing was released, and rejects answered 503. | With a tiny retention, a shard expired batches that its coordinators lacked. They skipped ahead and had only the first page of the next checkpoint when the shard was wiped; no copy could continue. | A shard expires only archived batches. |
| 1 in 100,000 | One partition never committed again. | A recovering attempt recomputed a published batch and asked for the fields of its rejected records. The batch was released meanwhile, so nobody answered; but the attempt had applied later batches, so it did not count as outdated. | An attempt with an unconfirmed output of a released batch is restarted. |
| scripted | A reseed waited without an error when every copy of the audit trail was gone. | No alarm existed for it. | The shard reports its longest copy, and the leader names the missing batches. |

For the broken link, two other designs were considered and not built. A leader that resigns whenever a
shard is silent would cause an election every few seconds while the shard is simply down. Relaying
ledger requests through a follower would need a second identity for every fence. The chosen election
can be won by the same coordinator again, so it may take several rounds.

## Slow recoveries

- **The straggler timeout fed itself** (1 in 4,000). It was twice the median batch duration, and
  durations included outages. After a long one, a lost map launch was retried after 110 s, which made
  that batch's duration longer still. The adaptive part is capped at 3 s.
- **A full log waited for the checkpoint pace** (1 in 100,000). With a log of 8 kB and the default
  interval, each refill took about 7 s and the run missed its 120 s limit. Checkpoints now run 32
  times as often, instead of 8, while a log is full.

## Found by fuzzing

A mutated map section of a few hundred bytes made a reducer allocate 12 GB: its row count was unbounded,
and a constant column takes no bytes per row. A block's run length had the same flaw. Both lie behind
checksums, and both are now bounded.

## Errors of the simulator itself

- "Two attempts won one (batch, partition)", 1 in 70. A shard that finds a flipped bit erases its store
  and opens it again *inside* the running process; the checker expected lost commits only at a process
  start. It now counts every reopening of a corrupted shard as damage, and is unchanged for other shards.
- An acknowledged block was never planned, 1 in 4,000. A slowdown of 1,000 times had hit a task of
  300 ms, which then outlasted the fault by five minutes. A task now lasts at most 10 s. The seed does
  show a limit that remains: the leader asks only a segment's live writer for the runs of its newest
  blocks, so a writer whose compute pool hangs delays those of them that are not cached.
- A worker stayed unreachable, 1 in 100,000, for the same reason: a recovery of hundreds of tiny files
  began on a slow disk, and all its latencies were drawn at that instant. They have the same cap now.
- "Missing rows", 1 in 20,000, after seeds were given up to 2,000 subscribers. The engine spreads the
  final rows of a partition with over 1,024 keys over several batches by design, and the models of
  `period-totals` and windows expect them at once. Those two jobs keep at most 60 subscribers, so the
  spread sweep is covered only by the engine's own tests.
- A backlog missed the liveness timeout, 1 in 100,000, while 6 batches a second were being published.
  The seed capped a batch at 46 records and sent several times what that allows. No fixed time suits
  every backlog, so each 5,000 records now have the 120 s. For a smaller backlog nothing changes.
- The audit failed to read a listed block once recovery began to trust file summaries. It now reads
  every copy and counts only the intact ones, which is stricter than before.

## Runs of 100,000 seeds

Each run used new seeds, and the sources changed in between.

| First seed | Failed | Product bugs among them | Note |
|---:|---:|---:|---|
| 100,001 | 2 | 2 | |
| 200,001 | 3 | 3 | First with HTTP ingest and interrupted recoveries. |
| 300,001 | 8 | 2 | Five were the models' assumption about final rows. |
| 400,001 | 2 | 1 | |
| 500,001 | | | Stopped early, to include the fix for the previous run. |
| 600,001 | 0 | 0 | Commit 52ef818 with the change of 86be6e8. |

Every complete run but the last found something new, so one clean run does not show that no bug of
this rarity is left. [simulation-coverage.txt](simulation-coverage.txt) has the last run's counts.
