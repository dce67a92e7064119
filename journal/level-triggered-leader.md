# The leader reconciles views instead of running protocols

One mechanism, "compare what is reported with what should be, and send what is missing", covers launch, retry, recovery, speculation, moves, failover and ledger loss.

## The problem

The design lists seven procedures that all start tasks: a new batch, a lost message, a dead worker, a straggler, a moved
partition, a new leader and a ledger shard that lost data. Written separately, each pair of them can interleave, and those
interleavings are where comparable systems shipped their bugs (a failed batch recorded as finished, input deleted before it
was processed, a commit repeated after a lost reply).

## Options

1. **Event-driven procedures** with acknowledgements for each step. Least traffic, but each needs its own timeout and its
   own recovery after failover.
2. **Reducers pull** what they lack from block holders. No coordinator in the retry path, but seven new owners of a dead
   worker's partitions would each make every holder scan the same lineage.
3. **Level-triggered leader.** Workers answer a poll with their whole state; the leader keeps only views of those reports.

Option 3 was chosen by reasoning; the others were not built.

## What it comes to

- An *attempt* is (worker, partition, checkpoint). A partition may have several. Recovery, speculation, a standby and a
  move all add one; the list's order says which to keep once they have caught up.
- A paused worker's attempts are kept for the repair delay. When it resumes it replays a few batches, is preferred again,
  and the replacements are dropped, so a short pause moves no state twice.
- `MapScheduler` walks batches upward and sends each to the attempts that need it next. A new batch and a replay are the
  same loop, and attempts that need the same batch share a scan.
- The ledger's status is the only record of what is committed. A worker's "committed through *b*" is used for one thing: if
  a status read *later* says less, the ledger lost data and the attempt is useless. So workers need not keep outputs until
  publication, and a small rollback and a wiped shard take the same path.
- A new leader starts with empty views. Its first poll returns the attempts, which it adopts.

## Smaller decisions

- **A checkpoint is stored only after its batch is published and the ledger has confirmed that attempt's hash.** The first
  idea was to store at once and let the leader ignore unpublished ones. But after a discard, a checkpoint from the discarded
  attempt would become "published" and poison every later recovery. The second idea, checkpointing only when the state is at
  the published batch, never fires under a continuous backlog. So the image is taken at any time and held in memory.
- **A recovered attempt commits the last committed batch again.** It costs one output per partition and makes the ledger
  compare the rebuilt state's chained hash at once.
- **A conflict fails only the attempt that lost.** Discarding on every conflict would let one speculative attempt of a
  nondeterministic job destroy the healthy states. The leader discards only when a conflict has blocked publication for 5 s.
- **The shuffle carries only the fields that the reducer uses.** A reducer's reject (an overflow) must still show the whole
  record, so it is fetched from its block afterwards. Carrying ids and event times always would about double the shuffle's
  bytes for an event that almost never happens.
- **Silence is counted in leader ticks, not in time,** so a leader that was paused does not suspect every worker.
