# State memory is admitted against the heaps that survive a domain

The leader refuses input when the job's state would no longer fit after the loss of one failure domain, and starts no partition on a worker that has no room for it.

In 0.1, three workers with 512 MiB heaps took distinct keys until all exited at 32.5 million, and then every 13 s: 45 restarts, no batch for 194 s, no alarm, and 140,000 more records
acknowledged. Three added workers did not help, because a partition started only where its checkpoint was, and only a running owner could move it.

## The limits

Workers report each partition's retained bytes and their heap. The collector's figures were not used: they include garbage, and do not say what a move would free.

| Share of a heap | Use |
|---|---|
| 48% | warning |
| 60% | Input is refused: for one worker's state, or for all state against the heaps outside the largest domain. A move or a second attempt stays below it. |
| 70% | A partition that runs nowhere is not started above it. Its checkpoint is copied to a worker with room. |

At 40 bytes a key, 0.1's crash was at about 80%. Other shares were not measured.

A worker that is down still counts, with the mean heap if the leader never heard from it. Otherwise one crash would demand a reserve for a second, and stop a healthy cluster's input.
A projection for each worker was rejected for the same reason, by calculation: after one of three workers returns empty, the others hold 1.5 shares and would be projected at 2.25.

## On real processes

Three workers with 256 MiB heaps, 60 partitions, 250,000 new keys a second, on 8 busy cores:

| Event | Result |
|---|---|
| 6.4 million keys | warning |
| 8.26 million keys | Input was refused at 315 MiB of state, and every acknowledged record was billed. |
| One worker killed | The other two held 157 MiB each, and neither exited. |
| Three workers added | Input resumed by itself; 13.62 million records were acknowledged and billed. |

**What failed.** At first a move could also fill a worker to 70%. The rebalancer, whose weights are stale without input, put 177 MiB on the restarted worker, which then kept the input refused.

**Not covered.** Keys in an acknowledged backlog are unknown until they are reduced, and a task's own memory is not counted. The rebalancer does not weigh heaps, so the smallest heap can reach its limit first.
