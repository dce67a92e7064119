# Health is measured progress

## The problem

Release 0.1 took any node that answered a poll for healthy. One hung disk or one broken link between workers stopped every release, because the same
checkpoint holders were chosen at each retry; input stopped once the logs were full. The status meanwhile read `fully_replicated`, lineage 0 and no alarm.
One link at 100 Mbit/s stalled 2 million records/s for 18.8 s. Several other partial faults stalled publication for as long as they lasted.

## The decision

Nodes report waits, and one policy attributes them; [architecture.md](../docs/architecture.md#health) has the rules. These alternatives were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| A timeout and another choice in each of checkpoints, loading, mapping, relays and replicas | Five mechanisms, each of which learns the same fact again. None can name the cause. |
| The age of the socket's queue | It misses what the kernel buffers, and restarts when the delivery timeout replaces the connection. A probe behind the data measures the whole path. |
| Routing around one link | Every worker shuffles to every other. Giving up one end costs 1/N of the capacity and needs no routing. |
| Return after a quiet period | A worker without load has no waits, so it would return, stall the cluster and leave again. The load test costs only the tested worker's link. |

## Results

Each figure is one run on virtual machines, in seconds. Totals were exact in every run.

**Six machines of 4 cores, 2 million records/s, 40,000 TLS sites, two shards.** The faulty machine ran only a worker. These runs precede ledger failover.

| Fault | 0.1 | Longest stall | Visible p99: first 15 s; later |
|---|---|---|---|
| Link at 100 Mbit/s for 135 s, before admission control | stall 18.8, p99 18.9, in an earlier study | under 1.4 | 2.0; at most 1.4 |
| Disk at 5 MiB/s for 45 s, before admission control | not run | 1.5 | 1.8; 1.3 |
| Disk hung for 45 s, reads too; before the retry was fixed | not run | **45.2** | 45; 33 |
| The same after that fix, with admission control | not run | 3.4 | **23; 11, then 5.2** |

The last row misses the target of 2 s. Batches were on time, but acknowledgements were not (p99 17.8 s), and the other workers closed about 6,500 site connections.
The likely cause, not verified, is that the stall starts admission control, which then also delays the hellos of the sites that fail over.

**Ten nodes on one machine of 4 cores, 500,000 records/s, 2,000 sites, faults of 45 to 60 s.** After the change, the p99 from 15 s on was 1.1 to 1.3 in every run,
releases continued, and an alarm named the disk or link, except for lost large packets in the first build.

| Fault | 0.1: stall; p99 from 15 s on; batches released | First build: stall, direct and through relays | Later build: stall, direct |
|---|---|---|---|
| A worker's syncs hang | 1.1; 1.2; none | 1.1, 1.1 | not run |
| Its reads hang too, and another worker restarts | 59; 51; none | 5.3, 4.5 | 4.1 |
| A worker reaches no other worker | 52; 45; 2 | 4.1, 3.6 | 2.4 |
| A worker loses large packets | 3.8; 1.2; all, with no alarm | 2.3, 4.6 | 2.6 |
| Two workers cannot reach the ledger | 62; 60; none | 4.5, 5.2 | 4.4 |
| The leader reaches half of the workers | 62; 61; none | 6.1, 6.1 | 3.1; 3.0 through relays |
| The leader loses large packets to the ledger | 61; 55; none | 4.1, 3.5 | 3.2 |
| One link between workers (8 cores, 2 million records/s) | p99 6.9, in an earlier study | 2.1, 1.9 | not run |

The later build deposes a leader 0.5 to 1 s sooner, and also has unrelated changes. In the simulator, 12 of the first 14 scenarios of `PartialFaultsTest` failed before the
change; the other two check that nothing moves.

## What failed

- **The 45 s stall.** Speculation started a replay that read the hung disk. A map retry then served only the attempts that had reached its batch, and forgot the first mapper,
  so the replay advanced by one batch per timeout. A retry now serves every attempt that needs the batch. The scenarios had missed it because their lineage was 3 batches long.
- **Load tests repeated at once** when they delayed the worker's polls. The p99 stayed at 2.0 to 2.2 s for 45 s, and was 1.3 s once such a delay failed the test and
  sites that had been admitted were sent away again.
- **Random runs blamed links for restarts:** a reply to an earlier process's probe, and a probe that was lost with a node in a crash loop.
- **A new leader's first poll cleared the degradation** before the worker could report it. The scenario passed anyway, because the fault was found again.
- **A returned worker sometimes got no partitions.** The rebalancer's period could always miss the moment at which reports were current.
- **Probing four times a second** cost about 0.08 cores on 8 workers. It is now twice, and [only where data is undelivered](transport.md#link-probes).

## Limits

- A disk that hangs only for reads is detected once the worker reads it. The first run of that case showed the alarm, but left some acknowledged blocks unplanned for the whole fault, because the leader asked only their writer for their runs. With that fixed, the longest stall was 2.3 s.
- A ledger node has no load test. After a slow link, unlike a broken one, it takes its shard back at growing intervals.
- Clusters of hundreds of workers were not run with these faults. There, a wait counts from 4 s, so the stall exceeds 5 s.
