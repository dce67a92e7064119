# The configuration is logged, and each start is confirmed

## The problem

In 0.1 each node trusted its own `cluster.conf`. Trials on real processes gave these results, mostly while the status said `Fully replicated: yes`.
The last column is one run of the same trial after the change.

| Mistake | 0.1 | Now |
|---|---|---|
| Two removed workers return | 2,000 acknowledged, 0 billed | 0 acknowledged |
| Three workers run without `add-worker` | 1,000 acknowledged, 0 billed | 0 acknowledged |
| A replaced worker's file lacks `time_zone` | 340 of 1,000 subscribers in the wrong month | 1,000 in the right month |
| Added workers get another `domain`, which is then lost | 40,000 acknowledged, 20,000 billed | 40,000 billed |
| An added worker gets other ports | `remove-worker` never finished | It finishes |
| A replaced ledger node keeps running | It served old totals | It no longer answers |

## Decisions

The options were compared by the cases that they cover; only the chosen ones were built, so the others have no figures.

**Who confirms a start.** A lease from the leader is simplest, but stops input whenever there is no leader. The worker's own disk, as in 0.1, may be empty or old.
So a majority of the coordinators, or a confirmed worker, confirms. A coordinator behind its restart gate has not applied its log, so each keeps the membership in a small file,
and the leader removes a worker only after a majority has stored the drain. The cost: if every worker restarts while most coordinators are down, input waits, where 0.1 took it.

**Workers that are removed while cut off.** Without a lease they keep acknowledging. When they reconnect they list their blocks. If one is in no plan and on no member,
the leader logs the worker as draining again, and the ordinary drain copies and plans it. A separate export path would have repeated the repair code.

**Refusing a wrong file.** Closing the connection at the handshake would leave an empty node unable to tell which side is wrong. The connection therefore stays open for
membership messages only, under the alias `name@host:port`. The node learns the logged values and exits with their names, and the leader raises an alarm.
The alias also keeps a second process with a member's name from taking over its connection. Adopting the logged job was rejected: the log has only the JAR's hash.

**Who may edit a node's entry.** If the node's file alone decided, a replacement machine with a stale file would silently change its domain; the planted bug `one-file-changes-node` does that.
If the leader's alone decided, the entry would change with each election during a rolling restart. So both must agree.

**A whole cluster moves** when no node in the file has its logged address. The nodes then use the file until the leader has logged it in one entry. Logging one node at a time
would let a copy of a cluster poll the original's workers.

**The coordinators' names are fixed.** Editing the list worked in a trial of 0.1, but without joint consensus two majorities can exist meanwhile.

## A local cluster's secret, and test clusters

The secret is read for each request and created by whichever node or command first needs it, so clusters of 0.1 and read-only configuration directories need no step.
A test cluster is marked in its `cluster_id`, not by a key of its own, because an edit could add a key to a production cluster.

## What went wrong

The first version ignored the membership file of 0.1, since every start is confirmed anyway. The test of stored clusters caught that a drained worker then no longer said why it refused input.
