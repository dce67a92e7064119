# The metadata log

MicroRaft 0.9 runs behind the project's own store, transport and snapshots, and a restart gate makes it safe on an old, empty or damaged disk.

## Preliminary study: the library

These figures come from a throwaway spike (three processes on loopback, 4 shared cores), not from this code.

| | MicroRaft 0.9 | Ratis 3.3.0 |
|---|---|---|
| commit of 1 MB, p50 / p99, both under the same overload | 33 / 211 ms | 34 / 160 ms |
| kill -9 of the leader to the next commit, p50 / max | 587 / 598 ms | 505 / 724 ms |
| process start; jars | 0.2 s; 272 KB | 1.6 s; 21 MB |
| runs in a single-threaded seeded simulation | yes | no |
| upkeep | small upstream; 7,600 lines | active |
| other | log and snapshots live on the heap | by default a follower acknowledged a resent range that it had not stored (direct call, 50 of 50) |

Speed was equal, so the simulator decided. The version is pinned: 0.8 counts append responses from earlier terms.
Heartbeat options are whole seconds, so the library gets a faster clock. A 500 ms timeout held; 300 ms was unstable under overload.

## Preliminary study: the restart gate

Raft trusts its disk. With one node restarted on an old copy, both libraries lost a committed entry and voted twice in a term.
An old disk cannot be detected locally, so every start is treated as one (`RestartGate`):

1. Start closed: no votes, candidacy, appends or client responses. Respond only to probes, with the own term and last entry.
2. Probe all other members with a fresh nonce. T is the highest term, and the floor is the highest last entry. Alternatively the leader
   commits a fresh no-op without this member (a barrier). Probing 3 of 4 is unsafe.
3. Durably raise the own term to T and, unless a vote in T is on disk, record a vote for itself.
4. Open, but drop incoming and outgoing vote and pre-vote requests whose candidate is below the floor. (This was not enough:
   [responses must be dropped too](bugs/found-by-simulation.md#an-empty-log-won-an-election).)
5. Below the floor, keep probing and keep the lower floor, since an uncommitted tail can vanish.
6. The leader rewinds `matchIndex` for a follower whose log went backward.

| the spike's simulation, 120 s of crashes, rollbacks and partitions per seed | seeds that lost a commit |
|---|---|
| 3 members, no gate | 4,598 of 10,000 |
| 3 members, gate; 5 members, gate | 0 of 10,000 each |
| 3 members, without step 3; without step 4 | 6; 1,082 of 2,000 |

The cost: with three members, one down plus another restarted means no leader until the first returns or a blank machine takes its name.
A cold start needs every member. Five members tolerate that case through the barrier.

## Decisions in the implementation

The rejected options in this section were rejected by reading the library's source; they were not built.

**The library never touches the disk or the state machine.** Its tasks catch `Throwable` and log it, which would swallow a state machine failure and the
simulator's crashes. So its store calls only buffer, and its messages and commits are collected. After each task, `RaftReplica` syncs once and then
hands the effects to the main loop. A vote costs one fsync instead of two. A leader still sends entries before its own fsync.

**Snapshots bypass the library.** It wants the image synchronously, but the state machine lives on the main loop, and neither loop may block on the other.

| option | outcome |
|---|---|
| Run Raft on the main loop | every fsync would stop planning and pings |
| Give the library an older image plus the entries since, and call `takeSnapshot()` by size | The library keeps a tenth of its interval, counted in entries, so the heap is unbounded in bytes. Two snapshots closer than that tenth also move its ring buffer's head backward, onto cleared slots. |
| A short fixed interval | a follower that lags by a second needs tens of MB, and a slow transfer restarts at every snapshot |
| **Chosen:** `LogCompactor` installs a snapshot entry without chunks and adds them when the image arrives | bounded by bytes (64 MB, [later 2](restart-of-all-nodes.md), or the last image if larger) and by count; the file is written on a third thread |

Chunks come from the leader only, because members' images differ in index and division.

**The barrier is a no-op, not a leadership confirmation.** A confirmation would be cheaper. But with five members, a candidate that holds the
restarted member's forgotten vote could still collect a vote from a member that had just confirmed. A member that has stored the no-op refuses that candidate.

**Recovery keeps the entries after the last lost record,** and only if they contain the snapshot's entry. Skipping a damaged record could join entries of different
leaders, since that record may have replaced earlier ones. Records carry sequence numbers, because `RecordLog` does not notice a missing file. A group of one halts instead.

**Pings run on the main loop,** so an fsync does not cause an election. They stop when the Raft loop has not responded for one timeout.
So a disk stall of up to about two timeouts is tolerated, and a longer one replaces the leader.

**A closed connection starts an election at once.** The follower advances the library's clock past the timeout, and the survivors start 20 ms apart.

## Corrections to the library

The study found the first three; the others came from reading the source. Each was removed in turn, and its test in `MicroRaftFixesTest` failed.

| behaviour | consequence | correction |
|---|---|---|
| never goes below `matchIndex` | a rolled-back follower is not repaired | rewind to the follower's last index |
| ignores the term of a refused pre-vote | the only complete log never wins | adopt a term above the proposed one |
| heartbeats share the thread with fsync | needless elections | pings |
| sends nothing after a response that does not advance `matchIndex` | an append during a confirmation waits for a heartbeat | send pending entries after every step |
| does not respond to a snapshot below the commit index | the leader offers it until its next snapshot | respond with the commit index |
| a fixed election timeout starts the next term | votes slower than the timeout never elect anyone | back off, and return to the pre-vote |

The library takes its `Random` and `Clock` as arguments. Its hash maps are keyed by endpoint, whose hash is the name's. Its one unseeded shuffle
orders lifecycle listeners, of which there are none. A test compares the trace hashes of repeated seeds.

## Simulation

`RandomFaultsTest` draws 60 faults per seed for 1, 3 or 5 members: kills, power loss (also everywhere, and inside a disk call), pauses, partitions, one-way links,
disk stalls, failed writes and syncs, lost, late and repeated messages, wipes, rollbacks and bit flips. One member at a time has lost synced data.
6,000 seeds passed, and they found no bug. The first 4,000 covered 2.7 million entries, 62,000 leaders, 46,000 snapshot transfers, 12,000 barriers and 6,000 recoveries that lost entries.

| planted bug | failing seeds of 200 |
|---|---|
| no fsync | 188 |
| no gate | 57 |
| no floor | 48 |
| term not raised; floor never lowered; each of the six corrections removed | 0 |

The last row was a wrong guess about random faults: later faults end a stuck state before the liveness phase, and a double vote needs a rare schedule.
Those cases have directed tests (`RestartGateTest`, `MicroRaftFixesTest`).

## Measurements

`MetadataLogBenchmark DIRECTORY BASE_PORT ENTRY_BYTES INTERVAL_MILLIS ENTRY_COUNT FAILOVER_COUNT`: three JVMs on loopback, one virtual disk, fsync on,
32 MB snapshots, the 400 ms timeout, a shared 32-core machine at a load of 7 to 9. The JVMs were under a minute old. Two runs are shown where there were two;
the first preceded the idle change below.

| entries | commit p50 | commit p99 | commit max |
|---|---|---|---|
| 100 B every 50 ms (600) | 2.9; 3.1 ms | 6.7; 6.7 ms | 20; 27 ms |
| 800 KB every 50 ms (600, snapshots included) | 4.8; 5.0 ms | 16; 17 ms | 32; 26 ms |
| 800 KB every second (40) | 8.9 ms | | 18 ms |
| the same (25), all three on one core with 8 busy loops | 66 ms | | 252 ms |

No run had an election without a fault. After 500 MB of entries a member's directory held 109 to 124 MB.

| signal to the next leader's first commit, 10 per run | p50, 100 B | p50, 800 KB | max of all 40 |
|---|---|---|---|
| SIGKILL | 87; 97 ms | 112; 128 ms | 295 ms |
| SIGSTOP | 483; 479 ms | 475; 472 ms | 556 ms |

The slowest kills are about one election timeout (160 ms) above the median, which suggests split votes; this was not confirmed.

Idle, the main and Raft threads of all three members used 0.084 cores. Sending the library's empty appends a third as often, and not waking
the main loop for a step without effects, together gave 0.065 (one run each, JIT compilation still active). The rest is the 80 ms heartbeat.
