# Losing a machine with the leader, a ledger node and a worker

Detecting the loss of a machine's other nodes now overlaps the election, so the rebuild starts about 0.6 s after the loss instead of 0.9 s; the rebuild decides the rest.

Unless a row says otherwise: six virtual machines of 8 cores from `cluster init --workers 6`, TLS, 40,000 sites on eight feed machines of 2 cores, and 90 million keys. The leader's machine
drops the cluster's ports just before a batch is committed, and its processes are killed; a return restarts them. The hosts took up to 22% of the CPU time, and a link carried about 100 MB/s.
Each figure is one run. Other changes landed between the runs, so only the timeline isolates a change. These runs checked the manifests, and those marked *exact* every total too.

## The timeline

| ms after the loss | at first | with the class data archive | with the inherited silence too |
|---|---|---|---|
| A new leader | 406, 470 | 419, 491 | 403, 450, 455 |
| It has the workers' reports | 520, 636 | 483, 629 | not logged |
| It moves the shard | 724, 822 | 680, 771 | 528, 524 |
| Every shard is fenced, and attempts can start | 771, 880 | 748, 840 | 565, 543, 571 |

- **The leader's own detection followed the election.** A follower that misses one heartbeat now probes all workers and ledger nodes, which also opens its connections. If elected, it starts with their silence.
  Assuming that the old leader's whole domain is lost needs no probe, but would replace healthy nodes after every pause of the leader alone.
- **A silent holder waited 600 ms** although its machine's worker had timed out. That, or a closed connection, now confirms a silence of 200 ms.
- **A follower has never run the leader's code.** On a busy development machine, the first fence took 126 ms cold, 70 to 90 ms with the archive, which `tally node` did not create, and 16 ms warm. A dry run against fake workers would gain more, and was not built.
- The election timeout of 400 ms is unchanged. Some elections needed further terms, which cost up to 100 ms.

## The rebuild, and several shards per node

| Rebuild | million/s | Stalls, s | Visible p99, worst 30 s | Steady: cores; disk and network bytes per record; ms to publish |
|---|---|---|---|---|
| Replay of lineage | 3 | 3.3, 3.1 at first; then 2.7, 3.1, 2.5 | 5.7 | |
| The same, before the new transport | 7 | overloaded before the loss; 14.7 | | |
| States from the ledger, over one link | 4 | 4.8, 6.0 | 6.5 in 15 s | |
| States beside the hot copy | 7 | 6.0, 6.1 | 6.2 | 6.9; 49, 41; 260 |
| The same, five shards per node | 7 | 2.6, 2.7 | 2.9 | 7.6; 54, 45; 383 |
| Warm states, five shards per node | 7 | 2.4, 2.9, 5.1 | not read | |
| Warm states, one shard per node | 7 | 3.2, 22 s after a return; another loss missed the worst phase | 3.3 | |
| **The same at `b1e92c5`, exact**; each lost machine returned after 30 s, except the last | 7 | 2.4, 2.4, 2.2 | 2.8, 3.5, 2.3 | 7.7; 53, 47; 345 |

With one shard per node, one machine rebuilds a sixth of the state. `ledger_shards_per_node` spreads that over all others. It was briefly the default. With [warm states](state-changelog.md) it gained nothing:
fencing 60 replicas took 0.37 to 0.46 s after the election, and after the second loss batches stayed late for 50 s while ten copies were rebuilt. Every shard also stores every manifest, on each coordinator too.
Storing a manifest once per node might remove most of that cost.

In the last run, a new leader took 0.34 to 0.40 s, the fences 0.11 to 0.23 s, the stalled batch 0.52 to 0.73 s, and its publication 0.09 to 0.23 s; the batch interval adds 1 s. While copies were rebuilt after the second loss,
stalls reached 1.8 s. The slowest record took 8.8 s, for a cause that was not examined. The p99 at the returns was 1.8 and 2.0 s. After the last loss, the copies were current in 52 s, of which 22 s had no input.

## The sites

At 3 million records/s the slowest record first took 10.6 s, and two losses that displaced 13,000 sites caused 86,000 timeouts. A log of each slow frame's events gave these causes:

| Cause | Change |
|---|---|
| The rebuild's delay lowered the estimated capacity, and the input limit then held the backlog at the sites for 10 s. Hellos waited behind the limited input. | A rebuild of a minority of the partitions starts no limit, and a hello is read at once. |
| A feed process with 5,000 sites fell behind its own sockets, so that connects to healthy workers "timed out", which added handshakes. | A timeout is extended by the process's own backlog. |
| After a return, the balancer moved thousands of sites to a cold JVM. Each closed its connection first, and waited up to 6 s. | A site keeps sending until the new worker has welcomed it. |
| Sites returned to a degraded worker every 10 s, and were sent away again. | It says so before its welcome. |

The last three and the hello landed together. At 4 million records/s, with two losses and a return, timeouts fell from 111,000 to 21,500, and the p99 at the return from 6.4 to 1.4 s; the stalls also fell, from 4.8 and 6.0 s to 3.1 and 2.4 s.
At 7 million records/s the slowest record then took the stall plus 0.5 s in one run, but 5.0 to 8.8 s in three later ones. The busiest site, with 2% of the input, was not among the slow frames that were read; gateways were not measured apart.

I had expected the workers' handshakes to be the limit. They took about 0.6 ms each, and on feed machines that kept up no frame waited for 1.2 s. So TLS resumption, a standby connection (which doubles the descriptors)
and announcing lost workers (8,000 sends at the worst moment) were not built.

The Python client took a busy notice for an acknowledgement, so a frame could be lost under overload. It now accepts only the expected answer.

## Slow and hung disks, at 2 million records/s

| Fault on one machine | Visible p99 per 15 s, from 15 s on |
|---|---|
| 20 MiB/s, at first. The holder answered every fence, and added 0.3 to 0.5 s to each batch. | 2.2, 2.2, 1.9 |
| The same, once a slow holder hands over. Its worker passed the load test and relapsed, and the shard went back and forth. | 2.0, 1.4, 2.1, 3.6 |
| The same with a disk test of twice the rate, no return beside a degraded worker, and rare checkpoints | 1.4, 1.3, 1.3, 1.3, 1.3 |
| Hung, with the leader; the first 15 s had stalls of 3.2 and 4.2 s | 1.5, 1.4 |
| The same with the later build; stalls of 2.3 and 2.7 s, and a p99 of 5.4 s in the first 15 s | 1.4, 1.3 |

In the third row the machine wrote only 18 MB/s, so nothing had to move; the rules for slow holders are then covered only by `SlowReplicasTest`.
A fixed threshold on a copy's lag was written first and dropped: statuses are sampled every 100 ms, so a healthy copy already shows 200 ms. The fraction of the time in which a replica trails its peers needs no threshold in milliseconds.

## Other runs

| Run | Result |
|---|---|
| A period of 90 million subscribers is closed at 2 million/s | p99 1.8 and 1.6 s in the two windows of the close. A loss 44 s after the command, before warm states: stall 3.9 s, p99 4.9 s. |
| The same with warm states, and a loss 14 s after the command | p99 1.8 s before the loss, and 2.9 s over the 30 s after it; stall 2.7 s, slowest record 5.3 s. Workers asked for 14,000 resends; whether any was for more than a move of its site was not examined. |
| 1 million/s, five shards per node: two machines are partitioned from the other nodes for 15 s; one loses power; then all do | Exact. The partition stalled for 16.5 s, since it took a shard's holder and copy. One power loss stalled for 1.2 s. Publication resumed about 6 s after all had restarted. |
| Three 4-core machines from `cluster init` with its defaults, 500,000 records/s: the leader's machine is destroyed | Exact. Stall 2.5 s, slowest record 2.7 s. |
| `soak.json` for 20 minutes on 8 cores, with its one ledger node, before warm states: 63 faults | Exact. None of 27 lone faults of a worker or coordinator stalled for 2 s (worst 1.8). The ledger node's pause of 4.1 s stalled for 5.1 s, and its rollback for 14.1 s. Both restarts of all nodes overlapped other faults, and lasted 12 and 18 s beyond the outage. |

A fault is *lone* if no other is within 5 s of it.

## What went wrong

- The promise check found that a batch which a promoted copy commits again named other winning attempts than readers had seen. The publish intent now logs them.
- Near saturation, before the new transport, slow links were attributed to three of six workers in turn, because each evacuation loaded the next.

## Not done

Ledger nodes cannot be added or removed; one can only be given another address. Their list is part of the cluster's definition.
