# Bugs found by simulation

The simulator found no wrong total, but one way to lose the whole metadata log, three ways to hold fewer good copies than promised and ten ways to stop for ever, most of them in states that no hand-written test had built.

Seeds refer to the sources of the time and no longer reproduce. Rates are failures per seeds run.
Each bug was fixed in the product. Later sections list the changes to the simulator itself.

## An empty log won an election

Seed 1277772 on `ba1f749`, the only such failure in about 800,000 seeds. The leader was paused. A follower
asked for pre-votes and votes, and was then restarted on an empty disk. When the old leader resumed, it
answered the probe of the new process and granted both requests of the old one. The restart gate dropped
the new process's own requests, since its log was below the floor, but it let the *responses* in. The
library counted them, the member led term 2 with no entries, and it overwrote the other two logs. The
check of the ledger against the log then stopped the cluster, as it should, but the metadata was gone
after the loss of a single disk.

A vote is granted to a log, and the response does not say which. The gate now drops vote and pre-vote
responses until the log has reached the floor (`10a7b95`); from then on the log holds every committed
entry, whichever start asked. Skipping a term at each start was rejected, because nothing bounds the
terms that the earlier start may have asked for. The gate's own simulation, of 10,000 seeds, had not found this.

The same run found the leader accepting two delayed statuses of an earlier shard process (seed 1275274),
since start nonces have no order. It raised a false alarm about a missing audit trail. A status of another
start is now ignored if it answers an older fence than one that was already answered.

Both needed two particular messages to outlive a process. `DelayedMessagesTest` scripts them, and fails
without the fixes. In 30% of the seeds, `MessageReplayer` now repeats a node's latest messages after each
restart. Its gain is unproven: 3,000 seeds with it did not find the election bug when the fix was reverted.

## A deposed leader answered the operator

Seed 2078590: a coordinator still led epoch 9 while a worker joined in epoch 11. Asked to remove that worker, it answered that there is none.
By the same path it could have called a removal done after the name had been added again, and the operator would have deleted a live worker's disk.
Changes went through the log, but the answers were local reads. Since `be64122` a final answer waits for a quorum
(`RepairTest.refusesMembershipChangeOnlyWithQuorum`).

A review found that fix incomplete. To leave the call synchronous, it kept the confirmation for the next equal request within 5 s. One that an interrupted caller left behind
could still answer for a leader that was deposed meanwhile, and a caller that repeated less often never got an answer. Now each request waits for its own confirmation
(`Coordinator.changeMembership`), which is also less code: a confirmation says nothing about a request that arrives after it.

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
- **A replay waited one timeout per batch** (seed 1171922, 1 in 100,000). Map retries had just been changed to count
  from the last arrival of a range. But a worker reports only its next batch, so each batch's first report looked
  like an arrival, and a replay with many lost slices waited 3 s for each in turn. The report now says how long ago
  the batch's last input arrived (`ba1f749`). `RepairTest.retriesLostSlicesOfLongReplayAfterOneTimeout` fails without it.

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

## Three checks that were loosened, and their replacements

Each was changed after a failure, in a way that let more runs pass. The original seeds still fail on
the commits named here, which is how the replacements were checked.

### Final rows that are spread over batches

Six seeds (344427, 345896, 364780, 384211, 389352 and 398640, on `6dc5baf`) reported missing rows. The
engine visits only 1,024 keys of a partition per batch when it sweeps for final rows, by design, and
the models expected all of them at once. `37573f0` capped those jobs at 60 subscribers, so no seed ran
a sweep across a checkpoint, a replay or a reseed.

| Option | Why not, or why |
|---|---|
| Accept a final row in any later batch | Misses a row that comes a batch early or late, and `/rows` could no longer be compared exactly. Not built. |
| **Predict the batch of each row** (`KeySweep`, `952e491`) | Chosen. The model keeps each partition's keys in the engine's order and has its own cursor. |

The price is that the model shares the engine's algorithm, so it also asserts what does not depend on
the order: a finished sweep leaves no final key. Up to 1,024 keys it expects what the old model did.
With only the models replaced, all six seeds pass on `6dc5baf`, and each has a sweep that spans batches.
The cap is gone, and some seeds now draw up to 3,000 keys per partition.

### The liveness timeout

Seed 454162, on `37573f0`, missed the 120 s while it published 6 batches a second. The first explanation
was its cap of 46 records per batch, and `52ef818` gave every 5,000 records their own 120 s.

**That explanation was wrong.** A capped batch is followed by the next at once, so the cap sets no
rate. The trace shows two batches in 320 ms, of which the ledger worked for about 20. The seed's write
queue of 576 bytes refused several commits of every batch, and a refused worker waited 100 ms and then
for its next event. The loosened check had hidden a product that idles after each refusal.

| Option | Why not, or why |
|---|---|
| A shorter retry delay, or a backoff from a few milliseconds | A shard that is really overloaded would receive the same megabytes several more times. Not built. |
| Delay the refusal until there is capacity | Refusals pile up without a bound while a disk stalls. Not built. |
| **The shard tells the refused workers when its queue is half empty** (`6a9fc8d`) | Chosen. It keeps one name per worker, and the retry delay remains for a lost message. |

The timeout is the original fixed 120 s again. With only this fix, the seed passes on `37573f0`. Since a
fix shifts later random draws, `OverloadTest.drainsBacklogThroughFullLedgerQueue` also builds a backlog
with the seed's limits and traffic; it times out without the fix.

### Unreadable copies in the audit

When recovery began to trust file summaries, it could list a corrupt block, and the audit failed on
reading it. `842c6b9` made the audit read every copy and count only the intact ones. That was stricter
for planned blocks and checkpoints, which had not been read before. But it skipped an unreadable copy on
*any* disk, so a bug that damages one copy of three passed. Since `d285e80` such a copy fails the seed,
unless corruption was injected on that disk, and then the worker must drop it after the failed read.

## Paths that no seed reached

| Path | Why not | How seeds reach it |
|---|---|---|
| Moving sites between receivers | It needed a difference of 20,000 records/s and 20 s without a failure. | Both are settings now. |
| The limits on streams and connections | A bucket small enough to empty takes minutes to refill, so a permanent limit would break liveness by design. | A fault restarts workers with a limit of 1 to 8, and again without it. |
| Refusals of malformed input | No site sent any. | Bad frames and requests carry the ids of the stream's next records, so a part that was kept would change the totals. |
| Placeholder frames | Only the Kafka source sent them. | Sites mix empty ranges and source errors into their streams and resends. |
| Checksum conflicts | They need a job that is not deterministic, or faulty memory. | They do not: both are beyond the fault model, and `AttemptsAgree` fails the seed first. `AlteredOutputTest` scripts them. |

## Runs of 100,000 seeds

Each run but one used new seeds, and the sources changed in between.

| First seed | Failed | Product bugs among them | Note |
|---:|---:|---:|---|
| 100,001 | 2 | 2 | |
| 200,001 | 3 | 3 | First with HTTP ingest and interrupted recoveries. |
| 300,001 | 8 | 2 | Five were the models' assumption about final rows. |
| 400,001 | 2 | 1 | |
| 500,001 | | | Stopped early, to include the fix for the previous run. |
| 600,001 | 0 | 0 | Commit 52ef818 with the change of 86be6e8, and so with the loosened checks. |
| 800,001 | 0 | 0 | Commit 9699337, with the checks restored and the new paths. |
| 1,100,001 | 1 | 1 | Commit da092c7. |
| 1,200,001 | 2 | 2 | Commit ba1f749.  One machine was stopped before it finished, and its seeds ran again elsewhere. |
| 2,000,001 | 1 | 1 | Commit 5fd7d15. |
| 2,000,001 | 0 | 0 | The same seeds at be64122, which has the fix. |
| 3,000,001 | 0 | 0 | Commit 95b11f0; 60,000 seeds only. |
| 3,100,001 | 2 | 1 | Commit 19b686f. Both were a client that [kept trying absent receivers](../client-failover.md#receivers-that-are-gone-for-good). One machine of six was stopped before it finished. |
| 3,300,001 | 0 | 0 | Commit 08453d8, which has the fix. |

Most runs found something new, and the worst bug passed two clean runs, so one clean run does not show that no bug of
this rarity is left. [Later runs](../rare-seeds.md) tested the protocols that were added since.
