# A busy node says so from a second thread

On four CPUs, a cold cluster of 17 nodes with 54,000 sites elected 53 leaders and published 0.1% of its input in 45 s, with no fault.

## Causes

1. Each thread waited ten times as long as it ran, so the main event loop could outlast the leader timeout of 400 ms. A coordinator's collection pauses were under 90 ms. Each new leader adopted all attempts and collected all runs again, and granted no input limit meanwhile.
2. Nodes reported the busy leader as silent, and a follower deposed it.
3. The JIT compilers of 17 JVMs took 1.95 of the 4 CPUs.

## Options

| Option | Verdict |
|---|---|
| A longer timeout, or one that grows with load | Slows real failovers, and cannot predict the first long action. Not built. |
| Heartbeats from another thread, always | They would hide a blocked event loop. Not built. |
| **A notice from another thread, only while the loop is late and its CPU time advances** | Chosen. A node that is dead, paused, blocked or cut off sends none. An action that computes endlessly now takes 5 s to detect. |

Raft's clock also stops while its own main loop is late. Notices keep a busy ledger node's shards too, which only `BusyEventLoopTest` shows.

## Measurements

`cold-start-overload.json` offers 36 million records in 45 s. The rest of the machine was heavily loaded, and the variants were not alternated. All totals were exact.

| Variant | Leaders | Recoveries | Visible after 45 s, million | Longest stall, s | Visible p99, s |
|---|---|---|---|---|---|
| Before | 53 | 1,400 | 0.05 | 34.4 | 59 |
| Notices count as Raft heartbeats | 2 | 0 | 6.9 | 19.4 | 38 |
| **They also delay a deposition;** two runs | 1, 1 | 0 | 4.6, 5.1 | 8.5, 8.0 | 44, 45 |
| The same with `-XX:TieredStopAtLevel=1` | 1 | 0 | 34.3 | 5.8 | 12 |
| No ledger wait lifts the input limit on saturated CPUs; removed | 1 | 0 | 5.5 | 10.6 | 42 |
| That variant, with the leader paused for 5 s | 2 | 0 | 1.7 | 13.8 | 62 |

CPU utilization now covers only the CPUs that a node may use. That was not measured by itself.

## Still open

- Compilation is the remaining limit: with C1 alone the cluster keeps up. It is not the default, because its cost to a warm cluster was not measured.
- After about 35 s the input limit is lifted although batches are late, and the backlog grows to 25 million records. The guess that the ledger's latency lifts it was not confirmed; the commit "Keep the input limit on saturated CPUs, and back off in the HTTP feed" has that attempt.
- With 8,000 HTTP sites, the feed held about 30,000 sockets, while four workers keep 4,096 and evict the others. Acknowledgements fell to a tenth of the offered rate at first, but never stopped, so that report was not reproduced. Exponential backoff in the feed, in the same commit, gained nothing. That run had one needless election, whose cause is unknown.
