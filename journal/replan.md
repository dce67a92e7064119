# A replan replaces every plan without an intent

## Problem

A batch that the job could not finish stopped billing for good. An upgrade applied only to later batches, and sites had deleted what was acknowledged.

## Decision

One log entry replaces all plans after the last publish intent, and changes only the job version or the quarantined records. A model check had shown four
ways in which a plain generation number fails. Each rule below answers one. The first three have planted bugs; removing the last one was not caught in under three minutes of seeds, since the leader ends the attempts a moment later.

| Rule | Without it |
|---|---|
| The log ignores a replan after its batch's intent, and an intent for a replaced plan | A published batch changes, or an intent binds a plan that never ran |
| Plans are edited, not built again | The index already holds the ids, so every record becomes a duplicate |
| Slices and commits carry the plan's hash | A batch mixes two plans |
| A poll carries the number of replans beside the published batch, and a change ends all attempts | The image of a discarded state is stored as a published batch's checkpoint |

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Checkpoints | The rule above. A replanned batch's output hash also covers its plan, so the ledger refuses to continue from another plan's state. | A plan hash in `CheckpointRef`, which changes a stored key and every report |
| Forks | A worker's mark holds the hash that the cut gave the batch, which no replan changes | A list of replaced hashes in each header, which grows with every replan |
| Attempts | All restart from checkpoints, as any discard already made them | Keeping those before the batch, which would save a replay when only map tasks failed; not measured |
| When an upgrade replans | During any alarm about the job | After a stall of 10 s: an earlier upgrade was accepted and never ran |

## What failed

- The first sample gate waited 2 s for every batch until samples matched. With samples that never arrive, the simulator published one batch in 2 s for good. It now gives up after three timeouts.
- In 1 of 1,500 seeds, a reduce task ran a published batch that a shard had lost together with the failing next one, and discarded both for ever. After a job error, a task now has one partition and one new batch.
- The leader counted the attempts that a replan ends as failures, and backed off for up to 5 s.
- Workers without attempts got the new launches before the poll that announces the replan, and dropped them, which cost a map retry of up to 6 s per replan.

## Limit

A replan cannot repair nondeterministic code in a published batch since the last checkpoint, because that batch must replay to its published hash.
The built-in ledger avoids that replay by handing out the published state. With another sink the limit remains: accepting the replayed state would silently lose a record that was billed at first and is rejected in the replay.
