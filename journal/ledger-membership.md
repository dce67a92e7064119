# Ledger nodes and coordinator addresses change in a running cluster

## Problem

The shard count was derived from the file's ledger nodes, and is part of every directory's identity. Coordinators' addresses came only from the file.
They were also exempt from the address check, so a former quorum that still ran took over the workers' connections and stopped billing.

## Ledger nodes

`first_ledger_nodes` keeps the logged definition and the identity of every existing cluster, so no format needs a migration.

A node's state only advances, from joining over active and draining to removed, and a name is never reused. Lists from different timelines therefore merge.
Ledger nodes report theirs to the coordinators and in the answer to a timeline fence, so a restored log fences the added nodes and does not wait for the removed ones. The price is that a drain cannot be cancelled.

| What failed in the simulator | Fix |
|---|---|
| 2 of 4 seeds: `resolve-fork` waited for a removed node, because all nodes stopped before the others had learned of its removal | The removal is reported done only once they have stored it |
| 2 of 4 seeds: homes computed from the first primaries moved shards between old nodes at each addition | The last reached home is logged, and a shard keeps it if the balance allows |
| 1 of 4 seeds: a standby that was only slower than its peers blocked a drain for over 60 s | Relative slowness does not delay a requested move |

A bootstrapped standby waits 640 s before a failback, for readers of the change feed. A requested move waits 10 s, or each command would take 11 minutes.

## Coordinators

The file wins over the log, which lets lost coordinators be replaced elsewhere, unless the log lists the file's address as a former one.

The first design restarted the coordinator and then logged its address. One of 100 seeds ended without a leader: after a move back to a former address, every node lost power, and the restart gate waited for a coordinator that the others ignored.
The address is now logged as the next one first, and the other coordinators follow once a process runs there. Falling back to the file while there is no leader was rejected, because two processes with one name could then form disjoint majorities.

## A domain that returns after an undetected restore

Its workers are the only evidence of batches whose numbers the cluster has already reused, so no log can cover both. `4e4a034d` added `resolve-fork --accept-loss`, which forgot that evidence once those workers were emptied.
A review found that it gave published batch numbers other plans for good, and logged nothing about the loss, so it was removed. The cluster refuses again, and its ledger cannot be read until a restore starts a new timeline.
