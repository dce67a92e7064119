# What one seed in 3,000 found in the new protocols

No wrong total; but a record lost with a removed worker, a stale read after a restore, a drain that never ended under load, replans limited to one a second, false alarms, and several errors of the checks.

## The problem

After clocks, replans, health and ledger failover were added, a few seeds in every thousand were thought to fail, and two checks had been relaxed to get past some of them.
At `5eb8b31`, 9 of 32,700 new seeds failed. Seeds refer to the sources of the time.

After the fixes, 0 of 20,900 failed at `c102e4f`, 2 of 36,300 at `b88c906` and 5 of 51,000 at `ee3cb0e`, with other changes in between. No run of 100,000 was made.

## Bugs of the product

| Seed | Symptom | Cause | Fix, and its test |
|---|---|---|---|
| 10004276 | A removal did not end in 120 s. | It waited until no block in the cluster had lacked a third copy for 2 s. Under load, one always did. | It waits for the draining worker's data, and for data that is not durable. `RepairTest` |
| 11406827 | 176 replans took 165 s. | The interval between repeated screening requests also delayed the first one of a new plan. | The first request is immediate. |
| 10003415 | `slow_link` for a worker that kept losing power. | Its peers' waits were capped by the time since its start, which kept growing after its death. | The cap ends at its last report. `PartialFaultsTest` |
| 11603039 | The same, after two starts within 10 s. | The second start got no time for its peers to reconnect. | Every start does. |
| 40601809 | The same, from a worker that resumed and died. | Its one report had a wait from before its pause. | Both ends of a link get that time. |
| 15601545 | `slow_link` for a coordinator that had been paused. | The leader took the reports of its own silence for a broken link. | It ignores them after a pause. `PartialFaultsTest` |
| 13400904 | `slow_disk` after the waits had ended. | A repair kept the disk busy for 8 s, and the wait for the load test made it 10. | Time without findings counts only after a failed test. `SuspicionTest` |
| 36002799 | The same, for a new worker. | A repair page of thousands of small blocks was one group commit of seconds. | A page has at most 32 blocks. The seed passes with this alone. |
| 30601141 | After a restore of the coordinators and the ledger, a read showed the older batch. | Shards answered after 5 s without a worker, and the workers took longer to recover their logs. | 30 s. Waiting for ever would end reads after a restart without workers, so a longer absence still has this effect. `ForkTest` |
| 60503016 | A worker halted once on a missing recycled file. | A file id was used again, so one recycled name was listed twice. | It is listed once. The seed passes with this alone. |
| 16400360 | Manifests and rejects answered 410, in 5 of 1,000 seeds. | A new rule expired the audit trail on a nearly full disk, also one that another process filled for 105 ms. | The estimate of the free space falls by at most 1/32 a commit. Waiting for 128 commits instead let a small disk fill up. `SmallDiskTest` |
| 7102564 | A request of 270 kB with `max_log_bytes=8202` timed out for ever. | Its later blocks exceeded the replicas' margin, and each retry began with the first block. | A replica accepts the last blocks of a writer whose own log is full. `HttpIngestTest` |
| none | A stall in which a batch was never launched again had been seen once. | By reading, not by a seed: an attempt behind a release lost its launches, and could then catch up on input that it had. | Its launches start again. `MapPolicyTest` |

For the large request, a margin of one largest request would have needed no protocol field, but with a small `max_log_bytes` no replica would ever refuse.
Status 413 would have refused requests that 0.1 accepted when the logs had room.

## Errors of the checks

| Seed | The check assumed | Now |
|---|---|---|
| 88776 | Every time after 2001 is billed. The only coordinator had started 50 days behind, and the records were rejected as [documented](../docs/time.md#plan-time). It looked like lost rows. | The model applies the plan's limit, and another check bounds that limit by true time. |
| 10401272 | Input pauses once every record is planned. Resends with one copy were still being repaired and cut, and they hold the watermark. | The pause has no batch. |
| 11403414 | A pause without batches has no backlog. That was the first fix, and wrong: one block awaited repair for 2.4 s. | No disk holds an unplanned block at its end. |
| 12501598 | Every published batch has a plan. Batch 0 ends a reseed from before the first release. | Batch 0 must be empty. |
| 16500321 | A disk fault has ended in the liveness phase. One write of 219 kB, begun under a 2 s limit of 1 kB/s, blocked for 199 s. | Like every other slowdown, it delays one call by at most 10 s. |
| 66300719 | A node keeps the winners of a shard. The leader had dropped its copy, and later promoted it empty. | Winners are compared between two drops of that copy. |
| 60601390 | Of two pending source errors under one id, a `duplicate` outcome is the first one's. It was the second's, and the first was later rejected as unverified. | Such a reject moves the earlier outcome to another copy that is a duplicate. |
| 70902659 | A worker's retained originals leave when the operator hears of its removal. They leave when it is logged, and a resend was unverified in between. | Logged removals count. |
| 11403210 | A removed worker has run before. | It is not rebooted. |

## The relaxed checks

- The liveness timeout had grown by 3 s for each replan. With the allowance removed, 1 of 19,600 seeds failed, and showed the limit of one replan a second above. The allowance had hidden it.
- The check that the watermark waits for acknowledged records was off for the rest of a run once two removed workers ran. Now only the records of a block that two removed workers held are exempt.
- A third check had been changed to excuse an expired manifest after any full disk. It is as strict as before, and the product was fixed instead.

## Settled later

Seed 70500583 at `ee3cb0e` misses the liveness timeout while it makes steady progress. It has a poison record in almost every batch, a window of one batch and polls
400 ms apart, so each of its 150 replans costs about two polls, 0.9 s. Workers now [report at once](bugs/bug-replans-wait-for-polls.md).

Three of 10,000 seeds then failed at `8c86b7e`:

- **100600071 lost an acknowledged record.** One copy's disk was wiped. Before repair, the other holder was refused for its configuration file and was removed. A new leader had no
  inventory of it, so the removal finished, and its disk was deleted. Its membership requests list its blocks, so the leader now holds the removal until members have them, and the seed passes.
  `LeaderOperationsTest` fails without that rule. A holder that sends nothing can still be removed with the only copy; the manual says to keep its disk.
- **100600013 was taken for an error of the check, but the check was right.** It has two workers. The original was accepted in batch 3 and released before one worker was wiped, and released blocks were
  not repaired. Bit flips then damaged that block on the other worker, which dropped it. A later record with the same id and other values
  was rejected as `unverified_duplicate`, so nothing was lost or counted twice.
  Originals are [now repaired](bugs/bug-088-equal-resends-unverified.md). `ReusedIdsTest` repeats these faults, and fails without that repair.
- **100600501 is an error of the check.** `ForkPhase` waits for `fully_replicated` while input continues. The seed has three workers, `max_unsynced_block_bytes=1257` (the default is 96 MiB)
  and `block_sync_delay_millis=46`, so replicas keep refusing blocks: in a run with 40 s of that load, 409 of 411 refusals were at this limit. New blocks get two copies, and repair adds the third later.
  In each of the last 482 repair rounds some block lacked its third copy and repair found none without its second, so the status was right. With input stopped after those 40 s, `fully_replicated` followed in 3.3 s,
  and the rest of the run, without the fork, passed every check: nothing was lost or counted twice. The check was [replaced](loosened-checks.md#checks-that-were-wrong). An operator whose replicas keep refusing blocks would wait in the same way.

## Rules that random seeds do not test

Removing the check of a fence's epoch, or a coordinator's abstention on an old disk, passed 1,000 seeds each: with file sinks, a second rule hides the harm.
The first needed a new invariant, one holder per epoch, which is what PostgreSQL relies on. Seven other planted bugs name a scripted test instead; four of those tests are new.
Removing the reader's comparison of view numbers also passed 1,000 seeds. No order of events was found in which it matters without a shared sink, so it has no planted bug.

## After the last fix

13,356 new seeds at `b25f341` had no failure. Each of the larger runs before it found something, so this is weak evidence.

Seed 9100169 at `a752688d` failed `WatermarkFollowsSenders`, as the only one of 5,000, and is an error of the check. All four workers restarted at 30.4 s, one of them on a slowed disk.
The fault ended at 30.9 s, but the simulator had already charged that worker's startup 10 s, so it first reported at 40.5 s. The checked batch was planned at 35.0 s.
A restarted worker may have lost its copy of an acknowledged block, so [the watermark must wait](bugs/bug-033-watermark-passes-acknowledged.md) for the silent one. All four were reconciled 150 ms after its report.
The check [now follows each worker's startup](loosened-checks.md#a-check-during-a-startup).

## Two open seeds at `c90b6758`

Of 8,000 new seeds, 9724058 and 9726129 fail `AlarmsAreJustified`: `input_throttled` is raised at 62 s, and the check accepts it only in runs that change the minimum admission rate. With that check disabled, both pass every other invariant. The alarm [was wrong](untrue-status.md).
