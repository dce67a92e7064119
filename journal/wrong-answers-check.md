# Checking the wrong-answer fixes from outside

Someone who wrote none of the fixes repeated the cases that gave wrong bills in 0.1, with new inputs and the manual alone.

## Method

- Each case ran on a local cluster of real processes, mostly with 12 partitions, through `tally`, HTTP, SQL and a Kafka broker. It passed only
  with the right total, a reject, or a refusal that names the cause. Clocks were shifted with `faketime`.
- Release 0.1.0 wrote clusters with planned but unpublished batches, corrections, an expiring job and a PostgreSQL ledger, which the new build then opened.
- 77 spellings of two sample files were checked and sent. A misread value would have become a conflict with the clean file's record, so a count of 0 rejects
  proves equal values. 50 read like the clean file, a file with only a header sent nothing, and 26 were refused with their line. None was misread.
- Every removed or changed line of a test, invariant, model and workload since 0.1.0 was read.
- The [promise check](../benchmarks/promise-check/README.md) was extended, and run on new seeds.

Most cases ran once or twice, on busy machines. No time was measured.

## What the original cases missed

The cases as first reported passed, except the block checksum. Variations of them found the rest.

| Variation | Got | Outcome |
|---|---|---|
| Look for the block's end-to-end checksum | It had not been built. | Built. Damage in memory has unit tests only. |
| Resolve a fork whose abandoned batches closed a period | The period was open again, with no message. | The command and the manual say so. |
| `flatMap`, a join and a filter, on three shards | `audit record` said `billed` of a record in no total. | It says `billed_or_filtered`. `audit reconcile` counted 4 of 6 as billed, until the [leader settled them](job-outcomes.md#split-records-on-several-shards). |
| A file of cycle days with an extra column | Refused, although 0.1 loaded it | In the changelog |
| Change a listed subscriber's cycle day without a date | A late record is billed in a period that the subscriber never had. | Refused without `--retroactive` |
| Replace a table by as many other keys | Accepted without `--allow-shrink` | Refused |
| Three ordered streams of unequal speed over three days of event time | 113,288 of 180,000 records were `late`; over 10 minutes of event time, none. | [Fixed](plan-time.md#a-backfill-over-days) |
| A file that 0.1 sent with `--assign-ids` grows | All of it is billed again: 122 instead of 111. | [Fixed](text-input.md#files-that-01-misread) |
| 0.1 planned a late `flatMap` record | `audit reconcile` keeps its negative count after the upgrade. | Stays, and is in the changelog. Totals are right. |
| Send an export of conflicts back | Nothing is billed, but each is stored and counted again. | Such rows are left out. |

One run on an overloaded machine restarted a key of a 15 s `restartAfter` job during a ledger outage. It did not record the time between the key's two records, which was at least 11 s.
Seven runs that did, with 9 to 18 s, kept the total. [A possible cause](plan-time.md#a-key-that-restarted-during-a-stall) was fixed later.

## Replaced checks

| Change | As strict? |
|---|---|
| The window model lost its lower bound on the watermark. | It was not: random runs passed a watermark that never advances. `WatermarkFollowsSenders` now bounds it once a run, when no clock was wrong; 0.1 did so in every batch. |
| `OnlySendersMakeRecordsLate` took streams' times from the plan. | It now compares them with the sites' records, in plans without exclusions. |
| `AlarmsAreJustified` accepts new alarms after their kind of fault. | Yes for 0.1's alarms. At first any clock error excused a clock alarm; it must now be near the tolerance. |
| The model derives outcomes from the blocks' content (`ExclusionModel`). | Stricter. An unverified duplicate is allowed whenever retention is limited or enough disks were lost. |
| `RepairTest` no longer expects input after a power loss with no coordinator. | **No,** by design: a worker needs its membership confirmed. It still expects input without a leader. |
| Two tests of the log's release set `retained_block_bytes` to 0. | Yes: two new tests bound the retained blocks. |
| `AttemptsAgree` and `PlansAreCommittedAndDurable` compare by plan hash, and with the model at the intent. | Yes for every batch that becomes visible. |
| Block fuzzers mutate version 1, which has no checksum. | Yes: they still reach the decoders. |
| `AuditIT`, `IngestIT`, `RecordReaderTest`, `HttpIngestTest`, `SiteServerTest`, `PipelineTest`, `ExampleJobsIT` and the Kafka tests expect the new refusals and outcomes. | Yes, with exact values |
| Event times of 1970 became plausible ones. The promise check's largest request shrank from 600,000 to 450,000 records to fit. | Yes. The removed times are now expected rejects. |

More jobs and fault kinds share the simulator's seeds, so a seed means another run than in 0.1. No timeout or seed count was changed.

## The promise check

In 0.1 it reused ids only with a later event time, the one kind that 0.1 noticed. Now:

| Addition | Why |
|---|---|
| Ids are reused just before and just after each fault, with one of five fields changed, between equal records. | A fault then interrupts a comparison, and one frame has both outcomes. |
| The outcomes of resends lie between the acknowledged and the attempted copies. | A timed-out request may or may not be stored, so no exact count exists. |
| `unverified_duplicate` is allowed only once three workers' disks were damaged between the original and the outcome. | Otherwise a cluster that never compares would pass. |
| `/v1/rejects` equals the batches' rejects, and a record that may be billed keeps its id. | Sending the export must bill nothing twice. |
| During a fork, every worker answers input with 503. | In 0.1 they kept acknowledging. |

A wrong guess: the first version expected a manifest's `conflict_count` to leave out unverified duplicates, and failed two runs on that alone. The field counts both, which the
manual now says. The same seeds then passed. That version also excused an unverified duplicate by damage that came after it.

Retained originals are not repaired. A run that damages every worker's disk in turn therefore loses them, although each repair finishes: full runs made 3,000 to 60,000
resends unverified, beside 1.1 to 1.7 million records. Totals were exact.

Seeds 8101, 8103, 8106 (the relay grid) and 8107 passed the whole fault schedule, and 8105 the idle one. Only 8101 and 8106 ran with the final rule for unverified duplicates.

## The second check

A second checker, who also wrote none of the code, repeated the open cases after ledger failover, the new transport and scheduler, and recovery from the ledger had been built.
Each ran once, on busy machines.

| Case | Got |
|---|---|
| The variations above; the Kafka and PostgreSQL cases | Right |
| Swapped ledger lines or data directories; `ledger_shards_per_node` changed on one node or at the upgrade | Refused with the cause |
| A sink that is opened on a full disk for a minute | One new file, and exact totals afterwards |
| 17 malformed or ambiguous Kafka messages | Each record billed with its value, or rejected with the cause |
| The [mutants](surviving-mutants.md) again, one at a time | Each failed its test. |
| An unlisted subscriber with totals gets cycle day 20 without a date | A late record of 19 March went to the period of 20 February, beside that of 1 March. Now refused. |
| A total in a private field that the function copies to the output | 100 and a later 5 show 5, after `clearState` or `expireAfter`. Stays. |
| A cluster of 0.1 with 420,000 records, some unpublished, and one shard, two, or PostgreSQL; a worker's disk is lost right after the upgrade, and later a ledger node's | Exact |
| Poison records and a replan, while the leader, workers and ledger nodes are killed; both sinks | Exact |
| Seven faults of one disk or of links, for 60 or 140 s | Stalls of 1.2 to 3.6 s, and exact totals |

A load that adds subscribers now scans the ledger, because only the ledger knows who was billed by day 1. Refusing every undated addition would have refused the daily
activations. The scan's cost at 90 million subscribers was not measured, and a record that is not yet visible escapes it.

The private total stays because the job itself asks to drop that field, and a job that publishes its latest session makes the same calls.

### Checks that had become weaker

| Change | Outcome |
|---|---|
| After any full disk on a ledger node or coordinator, the simulator's reader accepted the loss of every manifest. | Removed |
| `ledger_copy_missing` was justified in every run with two ledger nodes. | It needs a fault. |
| The scenarios that lose all workers' disks moved to an external sink. | Two new ones use the built-in sink. |
| One simulated disk transfer takes at most 10 s. | Kept: no random fault lasts longer. |

### Ledger nodes that never return

The new `ledger-loss` check found one violation, in one of its first three runs (seed 9204). A holder was paused during a publication and its copy committed that batch again, so
`GET /v1/batches/12` listed other winning writes after the shard moved back. Rows and totals agreed, and no read went backward. The publish intent now logs the winners.
Eight more pauses at 50 ms per batch did not reproduce it on the old build, so only `LedgerFailoverTest` shows that the fix works.

After the loss of one node, the next record was visible within 1.1 s. After the loss of a holder together with its copy, that took 48 s.
