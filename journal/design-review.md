# Design review before 0.1.0

A review of the whole repository and its first complete CI run found three failing tests, four ambiguous class names and little dead or duplicated code.

## Method

The review combined a reading of the leader, the worker's assembly, the local cluster and the process tests with checks over
every file: file sizes, repeated runs of six lines, methods without a caller, class names used twice, `dependency:analyze`,
and the targets of documentation links. It was not a line-by-line reading of all 74,000 lines.

## The first complete CI run

Until then each module had been tested alone, so every failure was an interaction between two changes.

| Failure | Cause | Fix |
|---|---|---|
| `acknowledgesNothingOnReceiverWithoutPeers`, 3 of 4 seeds: 35 to 60 records acknowledged where none may be | It looked like an acknowledgement with one copy. The simulated HTTP sender, added after the scenario, called a worker's handler directly and so crossed the partition to two workers that could replicate. | The sender obeys blocked links. The test is unchanged and passes on 16 seeds. |
| `DecoderInventoryTest` | `FileSummary` parses bytes and had no fuzz test, which is what the inventory exists to catch. | `FileSummaryTest`; it found no bug. |
| `createsNoClusterWithoutAWorkingLogin` | It used the default ports, which another cluster held. | Free ports. |

The process tests run one at a time. `Ports.findFreeRange` checks ports without holding them, so parallel forks could pick
the same range, and a rare false failure costs more than the minutes saved.

## Fixed

- `PendingOutput`, `RecordReader`, `LogRecovery` and `ShardView` each named two unrelated classes, most of them on a record's
  path. One of each pair is now `UncommittedOutput`, `StoredRecordReader`, `FileIndexRecovery` and `DurableShardState`.
- `protocol` declared fastutil without using it, and so passed it to every user of the client library.
- Two accessors had no caller, and the process tests sent signals in two ways.
- Nothing tested that stored data outlives a change of the code. `StoredFormatsIT` now does; see
  [formats.md](../docs/formats.md). It also requires every repair counter to be 0, because replication would otherwise
  rebuild an unreadable directory and the totals would still be right.

## Checked and left

- No source file exceeded 500 lines; the longest had 452.
- Of 278 pairs of similar runs, 271 match in shape only, such as field lists and protobuf messages. The identical runs among
  the 40 longest are accessors, option declarations and test setup.
- `coordinator.leader` and `worker.storage` have almost 30 classes each. Subpackages would force their package-private
  collaborators to become public.
- `Leader`'s constructor wires 20 collaborators, and `StatusReporter` takes nine arguments. The explicit order shows that
  their dependencies have no cycle.
- The benchmark and the simulator each have a `FaultInjector`, a `DiskDamage` and a `Workload`: the same concept on
  processes and on simulated hosts, with no code to share.
- `TemporaryServer`, a test fixture, is in the PostgreSQL connector's main sources so that other modules can use it. It
  belongs in a test JAR.
- Modules use `api`, `runtime` and protobuf through transitive dependencies. `ArchitectureTest`, not Maven, enforces the layers.
- Single verbs remain where they are the established name: `start`, `close`, `sync`, and the job API's `map` and `filter`.
- Node logs are not rotated. They are the process's redirected standard error, and slf4j-simple has no rotation.

## Second review: the changes since `8a30ded`

A reader who wrote none of them read every change to production code, tests and simulator checks.

**One bug.** A destination relay joined a worker's whole share of a batch into one message. Rows are sized by the mean record count, so one
hot key or wide records could exceed the 256 MB limit, which halts the sender. `RelayTest` reproduces the growth at a small scale:
messages of 80 KB with a peer queue of 8 KB. A relay now forwards a group when it reaches half of `peer_queue_bytes`.

Also fixed: 13 unformatted files, which would have failed `bin/test`, an unused protobuf message, and a comment on a deleted method.

### Changed tests

| Change | As strict? | Evidence |
|---|---|---|
| `952e491`, final rows | Yes, and stricter than the original. | An engine that skips one row where a sweep resumes fails seeds 119 and 233. A checkpoint that forgets the sweep's cursor fails seeds 1541 and 2591. |
| `6a9fc8d`, liveness timeout | Yes. | The condition and the 120 s are the original ones. |
| `d285e80`, durability audit | Yes. | A wrong checksum in 1 of 499 records fails seeds 3 to 6 in the audit. A worker that keeps listing a damaged block fails seed 12. |
| `37573f0`, at most 10 s of slowdown per disk action | No, and left. | It shortens one fault. Without it an action outlasts the end of the faults, which liveness presupposes. It still covers the whole of every injected slowdown, which lasts at most 10 s. What it lost, a recovery blocked for minutes, is scripted in `RepairTest.resumesAfterDiskBlocksRecoveryForMinutes`. |
| `8ba152b`, a wait before the fault in `ReplicationTest` | No: no copy was in flight any more. | Its reason holds, since a durable block is not sent again after a timeout. A second test now has the original timing, on 20 seeds. |
| `ee7687e`, `unfinished_sweep` no longer required | No. | Restored as `reachesSweepThatSpansBatches`. |
| `4a4a4ef`, a utilization of 30% instead of 40% in `LoadShareTest` | No. | Restored; it passes. |
| `3a58f8e`, fewer and later faults in `stall-worker-phases.json` | No. | The original is now `stall-worker-phases-dense.json`. |

The simulator also catches an increment that omits one changed row (seed 1) and a parent image that is deleted early (seed 2).

### Left

- A direct slice was bounded by `max_range_records`, not by bytes. [node-connections.md](node-connections.md#large-messages) has the later fix.
- `SiteClient` has 431 lines. Of 16 new pairs of similar runs, 15 match in shape only, and the other is a constructor's parameters.
