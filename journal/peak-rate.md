# The peak rate on several machines

Fewer bytes, two batches per interval and less background work took six machines from a collapse at 12 million records/s to 20 million, though not at a steady p99 of 2 s. Thirty machines level off at 85 million, so **the target of 100 million is missed.**

## Method

Virtual machines with TLS, 90 million keys and default settings. A user-space tunnel carries their traffic on their own cores. With all sending at once, a link delivered 200 to 430 MB/s, and a disk wrote 0.6 to 2.8 GB/s.
Six machines of 8 cores had 10,000 sites, and steps of 15 s. Each row is one run, in which only the manifests were checked. The hosts' speed changes by the minute, so only large differences count.
[docs/performance.md](../docs/performance.md) has the final figures.

## The problem

With a hot copy of the ledger, a record took 60 bytes between nodes, against 52 in 0.1. From 12 million/s the links were full in bursts, and three mechanisms then added load:

- Probes waited behind the shuffle for over a second, so healthy workers were degraded in turn: 9 times in one run.
- The last worker of a slow batch counted as a straggler. Each speculation mapped about 16 batches again.
- Load shares acted from 50% CPU. They moved partitions and sites between half-idle machines, and so loaded the links unevenly.

## Steps

| build | million/s visible, and p99 in s, when offered 14 | 17 | 19 to 21 |
|---|---|---|---|
| 0.1 with six shards, two runs | 14.9, 2.0; 13.3, 3.9 | 16.8, 1.6; 17.3, 3.5 | 17.7, 4.9 |
| before | 6.0, 51 | 11.9, 39 | |
| before, with batches of 500 ms | 13.3, 6.4 | 10.9, 19 | |
| length classes from clients | 14.3, 2.2 | 16.0, 3.6 | 12.9, 39 |
| also ranks and two batches per interval; no speculation or load shares; Reno | 13.9, 1.6 | 16.7, 2.6 | 12.3, 30 |
| also priorities and credits in the transport; Reno | 13.4, 1.6 | 16.2, 35 | 20.9, 14 |
| the same with the hosts' BBR | 13.6, 2.0 | 16.9, 1.6 | 21.5, 11 |
| the same with speculation and load shares as before | 13.8, 1.7 | 16.6, 3.5 | 18.1, 20 |
| also the growing read window, later speculation, shares from 75%, and commits as deltas | 13.8, 1.6 | 16.7, 1.7 | **20.0, 1.3** |

| change | its own effect |
|---|---|
| Clients send length classes | 6 to 7 bytes fewer per record, on disks and between nodes, with frames of about 1,000 records. Frames under 96 records, half of the reference workload's records, gain nothing. |
| Ranks in place of record indexes | 2 to 3 bytes fewer between nodes. A count of dropped records per row identifies a reject without running the job again. Jobs whose reducers call functions keep the index, to name poison records. |
| Two batches per interval | The median wait falls by 0.3 to 0.5 s, for a few percent more changed rows. At first the second cut found old reports and mapped 9 batches of one run again. |
| The read window follows the acknowledgements | With 8 MiB, a receiver whose replicas answered in 250 ms stopped at 3 million/s. Connections are read in turn, so its heaviest sites bore the whole deficit, and waited 35 s. |
| Speculation waits for the time of a replay | 794 speculative attempts in a run became 290, in a build with other changes too. |
| Sockets with bulk data wake the loop | A polled socket moved one buffer per 10 ms, which held one sender to 1.6 million/s at a round trip of 30 ms. |

## Five minutes at 20 million/s

| build, and ledger shards per node | visible p99 by minute, s | acknowledgement p99, s | shard moves | totals |
|---|---|---|---|---|
| `e68e44c`, 5 | 4.2, 61, 19, 1.6, 1.4 | 24 | 76 | exact |
| `6c73c36`, 5 | 2.8, 1.8, 2.3, 1.7, 1.8 | 0.55 | 62 | manifests only |
| `6c73c36`, 1, the default | 10.7, 1.7, 1.7, 34, 6.9 | 5.4 | 20 | manifests only |

No fault was injected, so every move was needless. In the first build, an integer division broke a decay in the admission controller, but the third run has the same tail without that bug. The median stayed under 1.2 s, so a few sites bear the wait.

## Thirty machines

Machines of 4 cores, 40,000 sites, eight feed machines.

| ledger nodes | million/s visible, and p99 in s, when offered 55 | 70 | 85 | 100 |
|---|---|---|---|---|
| 30 | 52.5, 2.2 | 65.3, 3.3 | 67.6, 29 | 85.9, 23 |
| 6, the default | 52.5, 2.3 | 68.2, 2.6 | 80.3, 17 | 85.3, 17 |

More ledger nodes saved 2.5 bytes per record and cost 3 to 6 cores, so the default stays. In both runs a batch of 55 million records was not split and took 0.9 s; the threshold then fell from 2 to 1.5 million records per worker.
**The limit is CPU:** at 80 million/s the nodes took 1.5 of each machine's 4 cores and the tunnel about 1.1, and the six machines with a ledger node were 83% busy. Links carried 120 MB/s, or under half of their rate.

## Not built

| design | why |
|---|---|
| Map and shuffle before the cut | Two batches per interval also spread the shuffle, and need no second path for exclusions, replans and job versions. |
| Combining hot keys in the map | Three keys with half of the records already cost less than in 0.1. In the reference workload, a range rarely has a key twice. |
| The third copy as parity | It would save 5 to 7 of 35 bytes, by calculation, but every range, repair and replay assumes whole copies. Six machines hold their rate without it, and thirty are not limited by bytes. |
| Several event loops per worker | At 20 million/s the loop took 0.3 to 0.6 cores. |
| Reno between nodes | It showed no gain beside credits, and would lose on links that drop packets. |

A wrong guess: that admission's target delay would lower the peak. Thirty machines reach 85 million/s with it, and 0.1 reached 77 million with its constants lifted.

## CPU

| change | before | after |
|---|---|---|
| An idle set of site sockets wakes the loop, instead of being polled | 1,487 wake-ups/s in 8 idle workers; acknowledgement p99 18 ms | 521; 11 ms |
| The changelog reuses the rows that the output gathered, and samples a column's form | 70 ns per record at 2 million/s, with the encoding | 53; table lookups, which did not change, went from 72 to 62 in the same profiles |
| A job's fields are found by identity | 16 ns per record | 6 |
| 30 ms blocks again above 8,000 frames/s per worker | 100,000 one-record frames/s: 3.20, 3.37 cores; acknowledgement p99 114, 169 ms | 3.06, 2.98; 93, 83 ms |

The first version of the wake-up added one epoll set to the other whenever it became idle. The kernel visits every socket for that, which doubled the feed's CPU.
