# Hundreds of workers on one machine

A worker's cost is its wake-ups, about 250 µs each on cold caches; halving them brought 300 workers from 12 cores to under 8, and let 1,000 nodes keep up once their code is compiled.

All runs were on one 32-core machine that other work was also using, one run each.

## 300 workers, at first

20 million keys, 40,000 sites, 2 million records/s for 32 s after warm-up, relay grid on: exact, visible p99 1,476 ms,
acknowledgement p99 287 ms, a killed worker stalled the ledger 1,109 ms, 34 GB resident, **12.1 cores** (workers 11.4,
coordinators 0.43, ledger 0.29).

With 90 million keys and 100 s measured (`5fac323`, machine load 130 to 150, feed lag 262 ms and so formally invalid): exact,
12.2 cores, visible p99 1,861 ms, stalls of 1,207 and 1,867 ms for a killed and a paused worker and 3,682 and 2,917 ms for the
leader, with 7 elections where 3 were due and 507 partition moves. An earlier attempt at it was ended by its wrapper's timeout
just before the report. The 10-minute run was not made.

A worker cost about 0.04 cores: 64% in its event loop, 14% compute, 11% the block log and 10% the JIT compiler, which had not
finished after a minute because each method runs so rarely. Nothing in the event loop stands out (waking up and
`epoll_pwait2` 16%, `sendto` 9%). It is the cost of running cold code on cold caches a few hundred times a second.

## 1,000 nodes, at first

996 workers, 3 coordinators and a shard started in 70 s and 90 s, with about 20 threads and 45 MB each.

**First run** (`f4081d3`): ingest caught up with the feed after 75 s and acknowledged all 334 million records, but only 4
batches were published in 275 s. The leader stopped answering HTTP. Reading the code for work that grows with workers² found:

- A timed-out batch was retried with one launch per distinct set of missing ranges, and each launch went to up to 1,000
  mappers. It is now one launch with the union of the ranges.
- Retries bypassed the relay grid, which makes a million slices. They now use it when they have many destinations.
- The election timeout (400 ms) and the cap on the adaptive worker timeout did not grow with the cluster.
- The leader and the ledger each got one share of the CPU among a thousand runnable processes.

**Second run** (`844f68f`, which fixes the first three and runs lean workers at nice 15): the leader stayed responsive and 15
batches were published in 80 s, 20 to 47 s after their cuts. Then the machine's run queue reached 2,500, acknowledgements
stopped, and the run was abandoned. Neither run reached its check of the totals.

At 0.04 cores each, 996 workers need 40 cores while their code is cold, so the machine is saturated from the start, and
timeouts, reconnects and replacement attempts add to that. The lower priority could not fix this and lets any other process
starve the workers, so `94e414a` removed it.

## Counting wake-ups

Per-thread scheduler statistics showed what the flat profile hid: an event loop woke 80 times a second at about 250 µs each, whatever it did. So the work was to remove
events. Four clusters of 40 workers ran side by side, which cancels the machine's noise; each comparison is one such run.

| change | effect |
|---|---|
| [Row relays](shuffle-relays.md) | none at 75 workers; 0.65 cores against the direct shuffle at 150 |
| Blocks every 250 ms instead of 150 at 300 workers, and 500 instead of 250 at 1,000 | Blocks were half of the profile. The welcome announces the interval, and the client's timeout covers it. Not measured alone. |
| [Brief polls](worker-polls.md); no replica timer while nothing is pending; no periodic JVM safepoints | Reports were 14% of the profile and timers 7%. Not measured alone. |
| [Polling every site socket](site-socket-polling.md) | 37 wake-ups a second became 22 at 1,000 workers |
| Transparent huge pages | workers 1.30 → 1.19 cores |
| Protobuf's lite runtime: one codec to compile, and no descriptors to build at the first message | 0.78 → 0.72 cores |

A fixed sleep after each wake-up, to gather the next events, was considered and not built: with events 15 ms apart it adds as many wake-ups as it merges.

### Compiling earlier, not later

The guess was that rarely run code might as well be interpreted, since its bytecode is shared between processes and compiled code is not. It was wrong by a wide margin.

| `CompileThresholdScaling` | workers' cores in seconds 50 to 72 | CPU-seconds per worker until second 50 |
|---|---|---|
| first series: 20, 4, 1 | 2.16, 1.61, 1.30 | 4.15, 3.41, 3.15 |
| second series: 1, **0.25**, 0.08, 0.02 | 1.07, **0.94**, 1.06 (profiled), 0.92 | 3.55, **3.47**, 3.55, 3.67 |

Less inlining in C1 saved 0.15 s of compilation per worker and lost it again in slower code.

### Two collapses on the way

- **Resent commits filled the ledger.** On a starved machine the shard answered later than the 1 s timeout, and each of 300 workers resent up to 16 MB. The shard grew to 15 GB, its page faults made it slower
  still, and output stopped for 35 s. `2edfa55` divides one window among all workers.
- **The first workers got every partition.** The leader waited 5 s for workers that took 70 s to start, and 800 moves followed, each with new routes for everybody. `4b81515` waits while workers keep arriving.

## The cold start of 1,000 nodes

Start-up takes 1.3 CPU-seconds per worker, and the first traffic takes about 0.7 more for class initialization, interpretation and compilation. For 1,000 workers that is over 20 s of the whole machine,
on top of the load. Started at 3 million records/s, the cluster was exact but up to 20 s behind, and had caught up after 45 and 55 s in two runs; with a warm-up of 30 s, the first had a visible p99 of 19 s.
After a warm-up of 60 s at 1.5 million records/s, the same code meets its limits ([figures](../docs/scaling.md)). No compiler setting above changes the sum. Only code shared between processes would, and a JVM 17 has none.
