# The independent promise check

A black-box checker, written from the requirements and the documents without the product's own checker, found no lost or double-counted record, six smaller defects that are now fixed, and one missed time limit on an overloaded machine.

The checker is [`benchmarks/promise-check`](../benchmarks/promise-check/README.md). It is Python, so that it cannot share a codec or a
mistake with the product. Its author did not write the product, and read its source only to diagnose and fix findings.

## The promises

| Promise | Stated in | How the record is checked |
|---|---|---|
| Every acknowledged record is in exactly one batch | requirements | Manifests are expanded to ids. They are disjoint and cover the acknowledged ids. |
| Unacknowledged input is billed at most once, refused input never | requirements, interface | A tenth of the requests are never retried. Requests with one bad line carry valid records with ids of their own. |
| Each (batch, partition) is visible once, all or nothing | requirements | Every answer about a batch, from every shard at any time, is identical, winning attempts included. Its rows equal the model's. |
| Totals are a gap-free prefix | requirements | Every scan and lookup equals the model at its `Tally-Batch`. |
| The visible batch never decreases, across shards and restarts | interface | Each answer, 404 included, bounds the visible batch. None may be below an answer that ended before it started. |
| Resends are harmless, however cut and wherever sent | `protocol.md` | Overlapping resends go to other workers, mixed with new records and ahead of originals. None may be reported as a conflict. |
| Unbillable records are rejected with their fields; neighbours are billed | interface | Volumes of 2^50, 2^50 + 1 and 2^63 − 1, and 8,200 records of 2^50 for one subscriber, of which exactly 9 must be rejected. |
| A reused id is reported | `guarantees.md` | Ten ids are reused at each fault. |
| A node may start on an old, empty, missing or corrupt disk; the next may follow at `fully_replicated` | interface, `runbook.md` | Each state for each role, and every disk in turn, with and without input. |
| Manifests and rejects survive a shard's disk; only earlier rows may answer 410 | `ledger.md` | Every batch is read again from every shard at the end. |
| Workers' state is right, not only the ledger | | One more record per key. |
| A changed partition count is refused; empty coordinators stop with an alarm, and restoring their disks resumes | `cli.md`, `runbook.md` | Both, at the end of each run, followed by one more record per key again. |
| Names, flags, status codes, headers, types, error texts and CSV forms | interface | The `http` and `commands` checks. |

Most records are acknowledged only once, because a feed that resends freely repairs the loss that it should expose.

The verifier can fail: the `verifier` check falsifies a real history in nine ways and requires the matching violation for each.
The `http` check exits with 1 on commit f342bf5, with findings 1 and 3.

## Findings

**1. Ids reused within one request or file were dropped silently.** A file held sequences 0 to 9, and then 0 to 9 again with a later
event time. All 20 records were acknowledged, 10 were billed, and only 1 was rejected as `sequence_conflict`. Sorting by id had made the
runs `[0 old]`, `[0 new, 1 old]`, `[1 new, 2 old]`, and so on. The second raised the interval's event time, and the other nine conflicts then
looked like resends. Reuse in separate requests, which the fault check sends, was always reported; this case came from a manual probe.

The first idea was to send all first occurrences before all repeats. It fails when the restarted sequence runs past the old one, since
those new ids are first occurrences with a later time. `RunGrouper` now never moves a row across a restart of its stream. It does so only
for a stream in which one id has two timestamps, so a shuffled file with plain duplicates keeps its long runs.

**2. `fully_replicated` was true while corrupt copies still counted.** Recovery trusts the summaries of finished files, and the scrub started
after 5 s. The runbook's rule, to discard the next disk once `fully_replicated` is true, was therefore unsafe after a start on a corrupt
disk. In the simulator it was true when 10 of 89 damaged blocks had been found. This came from reading `guarantees.md` against
`runbook.md`. One attempt to turn it into a loss on real processes (`--faults overwrite`, 3 workers, old code) lost nothing.

A worker now reports `unverified` until its first scrub pass ends, which keeps `fully_replicated` false. The pass starts at once, at the normal
rate, and after 5 s runs at 32 times that, which equals the default repair rate. Verifying during recovery was rejected, since summaries exist to
avoid that ([worker-logs.md](worker-logs.md)). The cost, computed and not measured: a worker with a 2.5 GB log delays `fully_replicated` by up to
25 s. Ingest and publication do not wait for the pass.

**3. `20260101T000000Z` was refused** with a message that asked for ISO 8601 with an offset. The basic format is now accepted.

**4. With several shards, lost row history answered 200 and a truncated body instead of 410.** After one of three shards was rebuilt, the
rows of an old batch began to stream from a shard that still had them, and the connection closed when the rebuilt shard answered. A
client treats that as transient and retries without end, as the checker did for 120 s (seed 4). On that data, 11 to 356 of about 1,100 batches
were affected, depending on the shard that was asked. The machine's load was above 500, and the first guess was slowness, but the timeout expired exactly on time, which
a slow pass would not have done. Shards that expire history at different batches share the cause. A scan now holds back its first page until every
shard has answered once. The checker's retries could have hidden a rare truncation, so its final pass now reports any.

## Seen and left

- A reused id whose event time is not later than its interval's is taken for a resend. `guarantees.md` says so.
- A manifest's `rejected_count` leaves out conflicts, which `/rejects` lists and `conflict_count` counts.
- An unknown column is refused when `rating_group` is absent, even if the names are not alike. `files.md` says so.
- The checker does not cover network partitions, power loss, failing writes, the binary protocol, TLS or PostgreSQL. One
  partition is injected through `tally bench`, whose own checker judges it.

The checker had one bug of its own: two interface cases shared a record id, which looked like 1 record lost out of 600,000.

## Runs

On a shared 32-core VM at a load of 20 to 400, and higher for part of seed 4. Records are the acknowledged ones; reads are the answers that bound the visible batch.

| Commit | Check, seed | Workers, shards, partitions | Records | Batches | Reads | Result |
|---|---|---|---|---|---|---|
| 2241d96 | `faults`, 1 | 4, 2, 64 | 531,310 | 138 | 9,508 | pass |
| 2241d96 | `idle-faults`, 2 | 3, 1, 1000 | 12,800 | 6 | 103 | pass |
| 2241d96 | `commands`, `verifier`, 1 | | | | | pass |
| f342bf5 | `faults`, 3 | 3, 1, 1000 | 405,000 | 188 | 6,440 | pass |
| f342bf5 | `faults --faults overwrite`, 5 | 3, 1, 1000 | 171,253 | 38 | 1,628 | pass |
| e4d07f2 | `faults`, 4, `period-totals`, 200 ms batches and checkpoints | 5, 3, 16 | 395,320 | 1,185 | 23,741 | **fail**: finding 4; totals exact |
| 25f88c3 | `idle-faults`, 6, `period-totals` | 4, 3, 64 | 12,456 | 6 | 175 | pass |
| 25f88c3 | `idle-faults`, 7 | 2, 2, 64 | 11,631 | 10 | 191 | pass |
| 25f88c3 | `http`, `commands`, `verifier`, 9 | | | | | pass |
| 25f88c3 | `faults`, 10 | 4, 3, 64 | | | | **no verdict** |
| 25f88c3 | `faults --faults "disk of ledger"`, 11 | 4, 3, 64 | 96,924 | 34 | 1,891 | pass |

On 25f88c3, the data directories of seed 4 answered 410 from every shard for the 979 lost batches, with no truncation. Seed 4 itself was not run again.

Seed 10 was the repeat after the last fixes, at a load above 70. The cluster recovered from all 27 faults and from the wiped coordinators, and
every acknowledged record became visible. An outer limit of 450 s then ended the checker during its last read, before it compared totals, so
the run says nothing about them. The shorter seed 11 followed.

Seed 10 was then run to its end on 73f09cf, on an idle machine, with 3 shards and the whole fault schedule: 776,807 acknowledged records,
193 batches and 18,731 reads. It passed.

## The repeat for release 0.1

Another reader repeated the check on the frozen code. The list above still matches the requirements and `guarantees.md`. The documents have
gained these promises:

| Promise | Stated in | Checked by |
|---|---|---|
| A chain of incremental checkpoints restores the same state, and repair copies all of it | `architecture.md`, `storage.md` | Every `faults` run, through its totals and its last record per key |
| What a relay loses is mapped again | `architecture.md` | The forced runs below |
| Retained slices change no result | `architecture.md` | Seeds 33 and 43 turn them on; their use was not counted |
| A restarted coordinator leads only once it has caught up | `guarantees.md` | The leader's disk faults; the delayed votes only in `DelayedMessagesTest` |
| An `Error` of the job raises an alarm; a full write queue drains | `runbook.md`, `guarantees.md` | Not this check: `ExampleJobsIT`, `OverloadTest` |

Four workers never use the relay, so the check gained `--set` and `--require-counter`. **Forced** runs have `relay_worker_count=2`,
`checkpoint_increment_percent=1000` and a checkpoint each second. In each, both counters were positive after all 27 faults.

**5. `cluster stop` returned while nodes still ran** (seed 34). It took a process without a command line for stopped, but a killed process
loses that before it closes its ports and its lock. With 3 GB heaps, 3 to 5 of 7 processes outlived the command in 6 of 6 attempts. It now
waits for their exit (`a3d58d1`), and none did in 6.

On 8-core virtual machines. The build for a3d58d1 was that of 5fd7d15 with the two changed files recompiled.

| Commit | Check, seed | Workers, shards, partitions | Records | Batches | Reads | Result |
|---|---|---|---|---|---|---|
| ee7687e | `faults`, 20, forced | 6, 2, 64 | 806,644 | 216 | 13,407 | pass |
| 5fd7d15 | `faults`, 31 | 4, 2, 64 | 1,090,913 | 287 | 15,070 | pass |
| 5fd7d15 | `faults`, 32, forced, `period-totals`, 200 ms batches | 6, 3, 16 | 1,073,084 | 1,270 | 35,081 | pass |
| 5fd7d15 | `faults`, 33, forced | 9, 1, 1000 | 1,441,703 | 387 | 9,603 | pass |
| 5fd7d15 | `verifier`, `http`, `idle-faults`, 34 | | | | | pass |
| 5fd7d15 | `commands`, 34 | | | | | **fail**: finding 5 |
| a3d58d1 | `faults`, 41 | 4, 2, 64 | 871,757 | 226 | 12,767 | pass |
| a3d58d1 | `faults`, 42, as 32 | 6, 3, 16 | 901,546 | 1,066 | 30,497 | pass |
| a3d58d1 | `faults`, 43, as 33 | 9, 1, 1000 | 1,215,466 | 320 | 8,805 | pass |
| a3d58d1 | `verifier`, `http`, `commands`, `idle-faults`, 44 | | | | | pass |
| a3d58d1 | `commands`, 34 | | | | | pass; a first attempt failed because `nft` was not on the path |

The check sends only HTTP. For the binary protocol and network partitions, `tally bench` ran `random-faults-8-cores.json` on 5fd7d15 with seed 35,
shortened to 7 minutes at 1.5 million records/s, with `relay_worker_count=2`, longer chains and a read window of 1 MB. After 44 faults,
its own checker found all 640,000,000 records and 10,000,000 totals exact. The longest stall was 21.7 s; it was not analyzed.

## Two more rounds on the release candidate

A reader who wrote none of the code ran seeds 51 to 58 on 5e9e4ef. After the last two fixes, another ran the same options with seeds 61 to 68 on
08453d8. Each round ran in parallel on one 32-core VM, at a load average of up to about 130 and 95. No run was repeated.

| Commit | Seed | Options or check | Faults | Records | Batches | Reads | Result |
|---|---|---|---|---|---|---|---|
| 5e9e4ef | 51 | defaults: 4 workers, 2 shards, 64 partitions | 27 | 1,415,516 | 369 | 17,348 | pass |
| 5e9e4ef | 52 | `period-totals`, 3 shards | 27 | 1,315,243 | 386 | 18,290 | pass |
| 5e9e4ef | 53 | forced, 6 workers | 27 | 1,340,456 | 356 | 17,657 | pass |
| 5e9e4ef | 54 | `metadata_snapshot_interval_bytes=1024`, `max_range_bytes=4096`, `max_batch_bytes=65536`, 200 ms batches | 27 | 1,358,651 | 1,491 | 30,505 | pass |
| 5e9e4ef | 55 | `replay_window_records=500`, `max_range_bytes=16384`, 15 s checkpoints | 27 | 1,439,068 | 379 | 17,582 | pass |
| 5e9e4ef | 56 | `peer_queue_bytes=4096` | 27 | 1,511,943 | 338 | 18,645 | pass |
| 5e9e4ef | 57 | resizing, 3 coordinators | 9 | 893,146 | 242 | 12,231 | pass |
| 5e9e4ef | 58 | resizing, 1 coordinator | 9 | 963,144 | 228 | 13,209 | pass |
| 5e9e4ef | 51 | `verifier`, `http`, `idle-faults` | | | | | pass |
| 5e9e4ef | 51 | `commands` | | | | | **fail**: finding 6 |
| 08453d8 | 61 | as 51 | 27 | 1,165,771 | 303 | 15,931 | pass |
| 08453d8 | 62 | as 52 | 27 | 1,205,477 | 322 | 16,297 | pass |
| 08453d8 | 63 | as 53 | 27 | 1,243,175 | 332 | 17,836 | pass |
| 08453d8 | 64 | as 54 | 27 | 1,161,852 | 1,326 | 28,385 | pass |
| 08453d8 | 65 | as 55 | 27 | 1,253,035 | 314 | 17,004 | pass |
| 08453d8 | 66 | as 56 | 27 | 1,405,068 | 329 | 17,829 | pass |
| 08453d8 | 67 | as 57 | 9 | 756,530 | 203 | 11,264 | pass |
| 08453d8 | 68 | as 58 | 9 | 828,528 | 193 | 12,348 | pass |
| 08453d8 | 61 | `verifier`, `http`, `commands`, `idle-faults` | | | | | pass |

Rows with options are `faults` runs. The forced runs and seeds 55, 56, 65 and 66 required their counters: relayed ranges and incremental checkpoints,
replayed batches, and fragmented messages. Snapshots were counted in seed 54 (taken and installed), but not in 64.

The resizing runs use the check's sites, readers and verifier, with a scenario that is not in the repository. It adds and removes a worker six times
each, kills or pauses the leader during ten of those commands, and finally kills every node. Their fault count is that of the signals that arrived
before the command ended. With one coordinator, such a command exits with 1 and asks to be repeated, which the scenario does.

**6. `cluster status` took 3.5 s, against a limit of 3 s** (seed 51, at a load average of about 130). This is not fixed, and the limit is unchanged.
The check keeps only the longest duration, so the state of the nodes in that call is unknown. Five calls in each state, on 08453d8 with 7 nodes:

| All nodes | Load average | Elapsed, s | CPU, s |
|---|---|---|---|
| running | 68 to 73 | 1.70, 1.68, 1.61, 1.37, 1.73 | 1.20 to 1.40 |
| paused | 73 to 75 | 2.75, 2.56, 2.53, 2.57, 2.49 | 1.26 to 1.42 |
| stopped | 78 | 1.36, 1.29, 1.42, 1.45, 1.38 | 1.24 to 1.38 |
| running | 11 to 12 | 0.59, 0.51, 0.63, 0.62, 0.56 | 1.00 to 1.16 |
| paused | 10 to 11 | 1.61, 1.55, 1.54, 1.69, 1.72 | 1.06 to 1.30 |
| stopped | 9 to 10 | 0.68, 0.53, 0.68, 0.57, 0.68 | 1.12 to 1.33 |

The command costs its own start-up, plus one timeout of 1 s if nodes are paused, since it queries them in parallel. The timeout is constant, but the
start-up competes for CPU. 3.5 s fits a call on paused nodes whose start-up took 2.5 s, with four runnable threads per core. That is an inference: the
load of 130 was not reproduced for these measurements, and the pass of seed 61 does not cancel the failure. The limit does not hold on a machine that is so overloaded.

**7. The resize commands hung on a mistyped name.** Since 19b686f they took a 400 or 404 for a slow leader, and repeated the request for 15 minutes.
The first reader found it outside the scripted check; 475a469 fixed it. On 08453d8, `add-worker` with `ledger-0`, `coordinator-0` or `worker-1/`, and `remove-worker` with
`worker-1/`, `worker-9` or `ledger-0`, each exit with 2 and the reason within 2.1 s, and leave the node list unchanged.

### Review of the last changes

Reading found no defect.

- 475a469: any status but 200 and 503, from any coordinator, now ends the command with an error. The request is idempotent, so it can be repeated.
- 08453d8 changes only which receiver the Java client tries next and when, not which frames it keeps or counts as acknowledged. It stays with a deferring
  receiver only until the backoff reaches its maximum, so a silent one is tried again. The `faults` runs send HTTP and do not exercise it.
- `RepairTest.publishesWhileDiskOfRunningNodeBlocksForMinutes` blocks the disk of a worker, the leader and a shard for 150 s each. For the first two it requires
  more than 20 batches between seconds 30 and 140, so it shows progress but does not bound the stall. For the shard it requires only recovery.

### Promises that this check does not cover

These tests were not run as part of the two rounds.

| Promise | Covered by |
|---|---|
| Network partitions, one-way links, clock jumps | The simulator; `commands` injects one partition through `tally bench` |
| Power loss, and so the sync before each acknowledgement: a killed process keeps its page cache | `AcknowledgedRecordsAreDurable`, `billsLastAcknowledgedRecordAfterPowerLossEverywhere`, in the simulator |
| Slow, stalled or full disks, failing writes, deferral under overload | `RepairTest`, `OverloadTest`, `billsAcknowledgedRecordsAfterFailedWrites` |
| Stale and duplicate writes are rejected: the check sees only that batches never change | `StaleEpochsAreRejected`, `OutputsAreVisibleOnce`, `AlteredOutputTest` |
| Alarms for lost checkpoints, blocks and audit trails | `DamageBeyondFaultModelTest` |
| The binary protocol and client failover, beyond `send` and `bench` in `commands` | `SiteClientTest`, `BenchIT`, `PythonClientIT`, the simulator |
| TLS, PostgreSQL, Kafka, audits, other jobs, stored formats | `SecurityIT`, `PostgresLedgerIT`, `KafkaFaultsIT`, `AuditIT`, `ExampleJobsIT`, `StoredFormatsIT` |
| Coordinator replacement and rolling restarts | `ScalingIT` |
| Stall times, 2 million records/s, 90 million keys, 1,000 nodes: the check sends 4,000 records/s | `StallTest`, [performance](../docs/performance.md), [scaling](../docs/scaling.md) |

## The repeat for release 0.4

No record was lost or counted twice. The check's author wrote none of the code under test. The new `domains` check adds these promises:

| Promise | Stated in | How the record is checked |
|---|---|---|
| The four promises hold with TLS while a whole failure domain fails | `guarantees.md` | The leader's host, with a ledger node and two workers, is killed, paused, isolated and wiped. |
| They hold for the binary protocol, with light and heavy sites | `protocol.md` | 2,000 connections. Four send bursts of 480 KB every 14 to 21 s, and 2% of all frames arrive in three parts. |
| They hold while partitions move | `scaling.md` | Workers are killed or slowed during drains and evacuations. |
| The authority rotates while the cluster runs | `security.md` | All three steps, with a worker killed after each. |
| A restore has every batch that a reader saw | `backup.md` | Every disk is deleted. The same readers continue, and no answer may change or go backward. |
| A publication query names what a restore lost | `protocol.md` | Sites forget every other record, and resend only the missing ones. None may be missing before the restore. |
| Events are visible once, with their batch | `events.md` | One cursor runs through the faults and the restore, and a second reads from the start. Both equal the model. |
| A record is reversed once, and listed with its batch | `records.md` | Reversals run during the domain faults, and one is repeated after the restore. |

All runs shared a 32-core machine at a load average of about 85 to 150.

| Commit | Check, seed | Faults | Acknowledged records | Batches | Reads | Also | Result |
|---|---|---|---|---|---|---|---|
| 4afd0647 | `verifier`, 71 | | 24,096 | 6 | 228 | 12 mutations detected | pass |
| 4afd0647 | `faults`, 71 | 27 | 1,805,107 | 489 | 25,641 | | pass |
| 4afd0647 | `domains`, 81 and 82 | 9 and 1, restore | | | | | **fail**: finding 8 |
| 71a8b2a7 | `faults`, 72 | 27 | 1,713,960 | 458 | 25,099 | | pass |
| 71a8b2a7 | `domains`, 81 | 9, restore | 1,689,235 | 349 | 18,717 | 40 reversals; 17,763 records reported missing and resent | pass |
| 71a8b2a7 | `domains --events --faults domain`, 82 | 4, restore | 610,800 | 135 | 7,527 | 17,692 events; 17,822 records resent | pass |
| 71a8b2a7 with `no-duplicate-exclusion.patch` | `domains --events`, 84 | restore | | | | 15,031 violations of `once` | fails, as it must |

Each passing `domains` run also falsifies its own events or itemized rows, and requires a violation. In the last run of seed 81, samples of the workers' epoll sets showed
about 3,400 promotions and 3,000 demotions of sockets. One of its two evacuations did not start within 20 s, which was not analyzed; the worker was killed anyway.
The first version ran all binary sites in the checker's process. It was so slow that workers closed about 1,000 connections without a fault; with four processes they closed none.

**8. `cluster start` in a directory that was restored for several hosts started an empty cluster.** The data was in `hosts/`. The cluster had the restored id, showed batch 0
and acknowledged input; only the archive's alarm kept it from publishing. The check had followed the first sentence of the manual's step, which was meant for one host.
The command now refuses (44ab6231), and the check copies the data first. Two related risks remain:

- Nodes that `tally node` starts with every disk empty are not covered by that refusal.
- `hosts/` keeps the restored data, so a later copy of it could overwrite a node's files. The manual now says to delete it. This was not reproduced.

These runs do not cover power loss, S3, Kafka, PostgreSQL, the Java spool, staged jobs, large states or rates above about 5,000 records/s on average.

## The manual of 0.5.0 against the promises of 0.4.0

A model that wrote neither compared the two, and listed the promises that had become weaker and the bugs that the manual described as behaviour. Another model gave these verdicts.
A **cost** is the price of a fix, and belongs in the changelog. An **open** bug has an expected-to-fail test and a line in the known issues; none of them was fixed. Only the open bugs were run; the other verdicts come from reading.

| Change or behaviour | Verdict |
|---|---|
| A dismissal without `--to-batch` closes unexported rejects | [Open](bugs/bug-dismissal-without-batch.md) |
| An edited value of an appended field is ignored | [Open](bugs/bug-edited-appended-field-is-ignored.md) |
| An appended field under another name is billed as 0 | [Open](bugs/bug-appended-field-with-other-name.md) |
| `adopt` accepts a wrong offset among equal messages | [Open](bugs/bug-mirror-offset-among-equal-messages.md) |
| The correction of a deleted reject outlasts its file's reversal | [Open](bugs/bug-correction-of-deleted-reject.md) |
| `findMissingIds` omits a lost record with a reused id | [Open](bugs/bug-missing-ids-omit-reused-id.md) |
| A spool deletes acknowledged records for space | No bug. The cluster has them, 0.4.0 had that bound too, and a later loss is now reported. |
| `send` exits with 0 before the publication | No bug. The records are saved, `send` says what is unconfirmed, and `files.md` of 0.4.0 said so. The tutorial was wrong. |
| The later of two different rows with one id is a reject; HTTP skips rejects under their own ids | No bug. The first is as 0.4.0 documented. Skipped rejects stay open, and the answer counts them. |
| A conflict after Kafka's restore lacks its text | [Open](bugs/bug-kafka-conflict-lacks-text.md) |
| Revoked workers that reach no coordinator acknowledge records | [Open](bugs/bug-revoked-workers-without-coordinator.md) |
| A restore omits an unarchived revocation | [Open](bugs/bug-restore-omits-unarchived-revocation.md) |
| A join of `changes` and deleted batches | [Open](bugs/bug-joined-changes-fail.md), as a wrong refusal. The tested join omitted nothing; the manual's sentence was ambiguous. |
| A machine that resumes from a memory snapshot shows old totals | [Open](bugs/bug-postgresql-stale-reads.md), as a case of the listed clock that is within its last lease. It has no test of its own. |
| No correction for a slide of 1 ms, a stage after the 16th, or missed windows that are not the earliest | [Open](bugs/bug-rejects-without-correction.md) |
| A backfill by stream, or a record dated to the present, makes records `late` | No bug. The rejects name the cause, their corrections are billed, and [no watermark can avoid them](bugs/bug-backfill-by-stream.md). |
| `audit record` omits some reversals | [Open](bugs/bug-audit-omits-reversal-of-level-4.md) |
| `audit reconcile` counts a reversed record as `billed` | No bug. The column counts applied records, so that the row sums to `received`. The manual now says so. |
| A repair of PostgreSQL waits for a reader | [Open](bugs/bug-postgresql-repair-waits-for-reader.md) |
| A stopped delivery pauses billing | Cost. It precedes a full disk, has an alarm and loses nothing. |
| Billing pauses at `partition_too_large` | Cost. It has an alarm, and replaces the exit of workers. |
| The README's "is built to count each record exactly once" | No change of the four promises. The sentence agrees with the known issues. |
| A restore fences after its checks | Cost; `--fence-first` keeps the former order. |
| A dump from before `finalize-upgrade` needs a dropped schema | Cost |
| `cluster resume` is refused beside an empty log; reads wait after a start on copies | Cost. The stops that need an operator are known issues. |
| Unarchived rejects wait; corrections need a leader | Cost |
| Records under the ids of corrections are limited | Cost. Without it, any sender could evade the limits with such ids. |
| Continuing a stream "opens no gap" | No change: the limit counts gaps. The deferral in a ledger outage is a known issue. |
| The export of an invoice writes to the cluster, with a reader's credential | Cost of the log of invoices |
| The reject `counter_exceeds_later_update` | Cost. It concerns only counters that decrease, which the promise excludes. |
| A repeated `--replace` can be refused; an unfinished one blocks closes | Cost. The repetition would have dropped rows or undone a credit. |
| A last line without a line break needs `--complete` | Cost |
| `sendRecords(siteId, batch)` is removed | Cost |
| The default of `--missing-ids` is `reject` | Cost |
| Input waits until a majority of the clocks has agreed | Cost. It replaces a wrong reject or acceptance, and has an alarm. |
| `time accept` keeps an open window open | The fix itself |
| `send` leaves out the correction of a dismissed and deleted reject after a restore | Cost. It exits with 1, and names the original and a way to bill it. |
| A store that a fenced cluster has marked needs `--ignore-move` | Cost. It is a refusal with an override, and loses nothing. |
| A starved `cluster status` reports no leader | [Open](bugs/bug-starved-status-reports-no-leader.md) |
