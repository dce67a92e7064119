# A restart of all nodes waited for the metadata log, not for checkpoints

Coordinators replayed minutes of cuts and lost their leadership while they did; frequent snapshots and a replay that yields took the stall from 8.4 to 10.7 s down to 6.6 to 8.7 s.

## The problem

Killing and restarting every node at 90 million keys and 2 million records/s stalled the ledger for 8.6 s at `844f68f`, and for 9.5 s (worst 10.4,
target 10) at `5fd7d15`. The guess was that [incremental checkpoints](incremental-checkpoints.md) load more slowly. The profile did not support it:
applying changed rows took 0.06 of the 1.1 CPU-seconds that a worker spent loading. That restart came at 60 s, when many chains
still held rows appended in the warm-up. What caused the 0.9 s between those two commits was not identified.

The logs showed a larger cost. Two to four seconds passed between the first election and a leader that kept its role:

1. A coordinator leads only after it has applied every entry since its snapshot. A cut of 40,000 sites is 260 kB and takes about 30 ms in a cold JVM.
   The snapshot interval of 64 MB is 245 cuts, so the stall **grew with the time since the last snapshot**, and no short benchmark reached the worst case.
2. The whole replay was one event of the main loop, which also sends the pings. After 400 ms the others elected a new leader, which did the same.

## The changes

| change | why | cost |
|---|---|---|
| Snapshot every 2 MB instead of 64 (`05f4848`) | The image, an estimated 3 MB here, is then the limit: about 12 cuts. A whole interval stays in memory, not a quarter, so that a follower one cut behind needs no snapshot. | Snapshots write up to as many bytes as the log. Each pauses the leader, by an estimated 20 ms at 40,000 sites; the effect on latency was not measured. |
| `StepQueue` yields during a replay (`a5a23e6`) | Pings and pongs flow between cuts, so the first leader stays. A member that already leads never yields. | 1 ms per yield. |

Not built: a longer leader timeout after a start, which would also delay a real failover; and applying entries before the election, which needs a durable commit index.

## Measurements

`stall.json` with a sweep of 22.5 s at 4 million records/s, then `{"action": "kill", "target": "all", "duration_s": 0}` three times, 40 s apart. One run a row, all exact,
on a 32-core machine that was also building and testing. The runs were not alternated and their load differed, so the third column is better evidence than the stalls.

| build | load average | ledger's start to a stable leader, s | stalls, ms |
|---|---|---|---|
| before, restarts at 66, 106 and 146 s | 23 to 53 | 2.4, 2.5, 4.0 | 8,713, 8,360, 10,662 |
| **both changes**, the same times | 25 to 41 | 1.5, 1.4, 1.4 | 8,677, 6,623, 7,088 |
| 64 MB, no yields | about 70 | 6.5, 3.7, 11.5 | 20,333, 12,899, 25,448 |
| 2 MB, no yields | about 70 | 3.7, 4.3, 3.3 | 13,384, 11,666, 18,696 |

The last two rows ran at the same time, and their restarts overlapped. They show that snapshots alone bound the replay, but that three or four elections remained in two of three restarts.

On an otherwise idle machine, [three runs](target-measurements.md) of the restart took 8.0, 8.7 and 8.3 s, against 9.2, 9.5 and 10.4 s before on another. Batches of 100 ms kept their p99 of about 190 ms.

## Where the 6.6 s go

The second restart of the second row, from log timestamps and metrics polled every 0.5 s:

| phase | s |
|---|---|
| kill, JVM start | 0.8 |
| log recovery, restart gate, election; the ledger opens meanwhile | 0.9 |
| metadata replay | 0.4 |
| first reports, fence, assignments; 40,000 sites reconnect meanwhile | 1.0 |
| loading 1,000 checkpoints, while the lineage is mapped | 1.8 |
| replay of 15 batches per partition on average | 1.2 |
| commit and publication | 0.5 |

In a profile of the first 10 s of an overloaded restart, one worker used 3.1 CPU-seconds in the JIT compilers, 3.0 in compute threads (map 1.4, checkpoints 1.1),
2.1 in its event loop and 0.4 in the collector. First touches of heap pages were 0.8 of these. Cold code and cold memory are what is left; neither was changed.

The yields were later replaced by [a state thread](id-index.md#applying-a-cut), which leaves the main loop free during every cut.
