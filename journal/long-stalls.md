# Long stalls after a restart of all nodes

A replay that exceeded the replay window mapped each later batch many times, once for every group of partitions that became ready; the leader now waits and maps it once.

Three observations had no explanation: the 73 s stall of the [soak](soak.md), the 21.7 s stall of the [promise check](promise-check.md), and an election while
[two million gaps](wide-workloads.md) were sent. All benchmark runs below have the soak's shape, with the nodes pinned to 8 CPUs, and were exact. Other work
shared those CPUs (load average 20 to 120 on 32), so the counts are more reliable than the times.

## The soak's 73 s

At 2 million records/s, all nodes were killed at 35 s for 9 s, the ledger at 48 s for 5 s, and all at 65 s for 6 s. The first run stalled for **65.5 s**. The second, on a quieter
machine, published between the restarts and so had two shorter stalls. Killing the ledger from 49 to 64 s instead makes the long stall repeatable.

The first guesses were a reconnect backoff, the map retry timeout and speculation. Samples of each thread's CPU time ruled out waiting: from the restart to the first
publication no CPU was idle. Of the stall, 36 s is the span of the faults. The rest is JVM start-up and compilation, the sites' backlog, and the replay.

The replay did needless work. An attempt gets a batch only while its unapplied input fits `replay_window_records`, which is 80 million records with 5 workers. A checkpoint interval
is 60 million, and the backlog comes on top. Checkpoints are staggered, so the attempts became ready for each later batch in small groups. Each group got its own launch, and a
launch scans the whole batch, up to 24 million records. A new counter, `map_launched_records_total`, showed it.

**The change** (`a7b83db`): `MapScheduler` launches a batch only when that supplies an attempt of every partition that has a live one. Publication needs them all anyway. A second attempt,
such as the target of a move, holds nothing back. `ReplayTest` checks that a restart maps each range once; the old code fails it on all four seeds.

Old and new ran at the same time on separate CPUs. Mapped records are in millions, since the last restart, or over the whole run in the last row.

| faults | mapped, before | after | stall before, s | after |
|---|---|---|---|---|
| all, ledger, all; pair 1 | 2,401 | 187 | 62.3 | 48.6 |
| pair 2 | 437 | 187 | 48.9 | 46.9 |
| pair 3 | 226 | 187 | 43.7 | 44.1 |
| all for 20 s | 358 | 159 | 35.3 | 32.9 |
| one worker, three times, with half the window | 721 | 376 | 2.5, 1.9, 1.6 | 1.7, 1.5, 1.2 |

The waste is greatest when CPU is short, since the attempts then advance further apart. With enough CPU the stall is the same. The old run of pair 1 also had six leaders in
four seconds, which explains part of its figure. The soak itself was not repeated, so that this was its cause is an inference.

## The 21.7 s: not fixed

That run's report and exact fault schedule were not kept. With seed 35, a `mean_gap_s` of 8 gives about its 44 faults. Its dense part was scripted, at 1.5 million records/s with
`relay_worker_count=2`. A restart of all nodes stalled for 13.9 s. The longest stall, 27.3 s, came from this overlap:

```json
[{"at_s": 35, "action": "corrupt_disk", "target": "ledger", "duration_s": 6.21, "await_repair": true},
 {"at_s": 40.3, "action": "pause", "target": "coordinator", "duration_s": 9.793},
 {"at_s": 40.3, "action": "isolate", "target": "worker", "duration_s": 8.107, "one_way": true}]
```

The ledger is down for 6 s and is then reseeded, which replays every partition on four workers. That saturates the CPUs for about 10 s, and the messenger drops
messages at `peer_queue_bytes`. **Then the cluster can wait with idle CPUs.** In one run about 200 partitions awaited map output and advanced one batch every 2 to 4 s. In the 27.3 s run
the nodes were nearly idle for 10 s, until a scripted change of leader; the leader's status was not sampled there.

From the code: a retry of a batch goes only to the attempts that wait for exactly that batch, but restarts the batch's timeout and raises its backoff. Attempts at earlier
batches lost the same slices, and so wait up to 6 s at every batch.

| version | stall, s | backlog cleared, s | dropped messages |
|---|---|---|---|
| before `a7b83db` | 19.9, 23.2 | 13.5, 44.4 | 178, 32 |
| `a7b83db` | 22.6, 31.1 | 27.3, 30.9 | 315, 1,315 |
| and a retry goes to all unfinished attempts of the waiting workers | 22.2, 24.7 | 23.6, 23.9 | 764, 268 |

The wider retry passed 1,000 simulator seeds, but adds traffic to queues that already overflow. Two runs showed no clear gain, so it was not committed. The stall predates `a7b83db`, but these
runs do not exclude that it made this case worse; the 31.1 s run ended at a load average of 124. The likely root cause is that mappers have no backpressure: a replay can produce more than a peer's queue holds.
The next step is to start map tasks only while the queues have room.

### Later runs, on a quieter machine

The same three faults, all exact. The first two rows alternated.

| configuration | stall, s | dropped messages |
|---|---|---|
| before `a7b83db` (`a28e2ce`), relay grid forced on 5 workers | 13.6, 50.9, 25.8 | 11, 29, 516 |
| `08453d8`, likewise | 44.6, 34.4, 34.9; later 69.4, 16.9, 46.5 | 54, 20, 45; 33, 402, 179 |
| the same with `peer_queue_bytes` of 1 GiB | 10.7, 15.4, 17.9 | 0 |
| `08453d8`, defaults, 5 workers: direct shuffle | 10.5, 14.8, 9.6, 9.2 | 0, 0, 24, 0 |
| `08453d8`, defaults, 48 workers on 32 CPUs: relay grid | 10.9, 8.6, 12.8 | 0 |

So the stall was not a matter of a busy machine. A larger queue removes both the drops and the long stall, which confirms the cause. It needs few relays with much traffic each, and
neither default configuration showed it. The old and new ranges overlap; the new median is higher, and three runs cannot say whether that is `a7b83db`. Backpressure on mappers is still the right fix.

## The election during two million gaps

A cut holds up to `max_batch_runs`, 250,000 frames, and every coordinator applies it in one action of the event loop that also carries the heartbeats. A frame that opens a gap takes the
sequence index's slow path, through a `TreeMap`. Alone in a JVM, the insertions of one such cut took 121 to 336 ms (24 cuts), against an election timeout of 400 ms.
Collection pauses, another guess, were at most 41 ms. Exporting the 2 million intervals for a snapshot took 295 to 374 ms.

`tally send` of 2 million such rows to a new cluster, alternating:

| `max_batch_runs` | elections | time to acknowledge, s |
|---|---|---|
| 250,000 | 1, 0, 3 | 8.3, 7.7, 7.3 |
| 50,000 | 0, 0, 0 | 9.1, 7.5, 8.0 |

The default stays. A lower one cuts several batches a second in a cluster with that many sites, whose frames take the [fast path](leader-capacity.md), and that cost was not measured.
An election costs time and no record. Lower the setting for input with many gaps.
