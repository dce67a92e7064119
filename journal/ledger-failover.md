# The ledger fails over to a copy that pulls published batches

## Problem

In release 0.1 the loss of a ledger node's machine stopped billing until someone replaced it, and `cluster init` put the only ledger node on one of three machines.
A model check of the obvious design (promote a standby, and let the leader confirm reads) gave four counterexamples: a read goes backward, unchecked output becomes
visible, the change feed loses rows, and a deposed node writes to PostgreSQL. The model passed with rules that the sections below implement, in 14 cases of up to 33 million states.

## How the copy is fed

| Option | Cost | Outcome |
|---|---|---|
| No copy: rebuild from the workers | A stall of 8.9 s at 90 million keys, and the rows of past batches are lost | Kept as the last resort. |
| Workers commit to both nodes | Each attempt tracks two ledgers, and a new copy needs a replay of every partition | Not built. Two first writes could also pick different winners. |
| The holder forwards each commit | The copy must follow discards and replans | Not built. |
| The copy pulls published batches through the query router | The copy lags by one transfer; workers keep their outputs that long | Chosen. It holds only checked output, and one mechanism serves the steady state, a return and a seed. |

A promoted copy is then a shard that rolled back by a batch, which the ledger already handled. Workers resend the kept outputs, so the simulator's failovers replay no lineage.

## Fencing

The model added the view to every request and to the sink's write token. Adding the number of holder changes to the leader's epoch does the same with no change to
the sink interface or the PostgreSQL schema. The sum still grows, because a later leader has applied every change that an earlier one did.
Only holders are logged. Copies are the leader's soft state: any node may safely be promoted, because it answers no read before it has published the logged intent.
That intent now names a digest of each shard's output hashes, so a batch is published again only with the same rows.

## Confirming reads

| Option | Added to a read | Outcome |
|---|---|---|
| Nothing, or a lease | | Unsafe in the model. |
| Ask the leader | 2 round trips | Reads would stop in every election. |
| Ask the holder and its copy | 1 round trip | Needs a second log entry per failover, and stops reads while the copy is down. |
| Ask a majority of the coordinators | 1 round trip, shared by concurrent reads | Chosen. A coordinator abstains while it stores a holder change that it has not applied. A single ledger node skips this. |

## Measurements

Three 4-core machines from `cluster init` with its defaults, TLS, 4,000 sites, 10 million keys and 500,000 records a second. A partition cut one machine off silently,
with its coordinator, its worker and its ledger node. The stall includes the 1 s batch interval. Both runs were exact, and no read went backward.

| Loss | Stall | Shard moved, after the election |
|---|---|---|
| With the leader, for 140 s; first version | 3.0 s | 0.75 s |
| With the leader, twice | 3.4 and 2.5 s | 0.33 s |
| Without the leader, at the instant at which another machine returned; two shards moved | 2.8 s | |
| Returns, and the moves back | under 1.1 s | |

The first version made a new leader wait the whole timeout for a holder that had died with the old one. The copy now reports how long its holder has been silent.
The stall still misses the target of 2 s. The shard moves within 0.9 s of the loss; the rest was not broken down, and includes the replay of a third of the partitions on two machines.
[machine-loss.md](machine-loss.md) breaks it down at full scale.
In the simulator, where a replay costs nothing, the loss of a ledger node alone stalls for under 2 s. With PostgreSQL, 100 ms batches and 20,000 records a second, a paused ledger node cost 0.95 s (one run, on a busy machine).

With the leader's disk capped at 10 operations a second, its shard moved 0.7 s after the election. The onset fell into the warm-up, which is not measured;
afterwards the visible p99 was 1.3 s. The copies on that disk lagged and raised the alarm, but were not replaced, because their node kept answering; they now are.

On one 8-core machine with ten nodes, 40,000 sites and 1 million records a second, three shards with copies took 0.69 ledger cores, against 0.16 for one shard and 0.52 for
three shards of release 0.1. Nodes sent 62 bytes a record to nodes, against 44 with one shard. These are single runs, and the machine was saturated at the start of each, so
they say nothing about stalls. Every shard stores every manifest, which is why `cluster init` stops at six; that limit is a guess.

## What went wrong

- Any pinned scan postponed the move back, so a reader that scanned every few seconds postponed it for ever. Only a scan of a superseded version counts now.
- A running shard sent its audit trail to coordinators that had been restored from a backup, before the leader found the fork. It now waits for a fence after it sees an archive shrink.
- A promoted copy discarded its partial seed by itself, which the invariant on stale requests reported. The leader now orders that.

## Not done

A shard moves whole, so a lost node's load falls on one other node. More shards than nodes [spread it](machine-loss.md), at the price of more copies of each manifest.
Ledger nodes cannot be added or removed.
