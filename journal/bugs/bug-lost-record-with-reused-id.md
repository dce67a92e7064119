# A lost record that reused a published id was confirmed

- **Found by** an independent, model-run test of the clients.
- **Symptom.** 100 new records reused published ids, and both of their disks were lost. `send` printed `"published": true`, and they were in no total and no reject.
- **Cause.** A publication query knows only ids. For known ids it does not even wait until the new records have a plan.
- **Fix for `send`.** Unless the leader said beforehand that all own ids are new, the query includes an unused id, which makes it wait for all earlier input.
  A loss ends the acknowledging connection, so after a change of connection the whole file is sent again. After three such resends the publication counts as unconfirmed.
- **Test.** `regressions/lost_record_with_reused_id_is_confirmed.py`, which got no rejects without the fix.
- **Cost.** Such a file waits about one more batch, stays unconfirmed while a worker that may hold input is unreachable, and can add duplicates or repeated conflicts after a failover.

## Spools

- **Fix.** A query for ids that the program chose includes a `LossProbe`. It waits for all earlier input, and from feature level 5 its answer has a marker of the latest restore, fork or possible loss.
  When the marker changes, the spool resends all such unconfirmed entries once, and then stores the marker. The lowest bit of an entry's time says who chose its ids, so the entry's layout is unchanged.
- **Not chosen.** Resending at each start and failover, as `send` does: a start after some days would turn billed records into `unverified_duplicate` rejects.
- **Tests.** `SpoolTest.resendsFramesWithChosenIdsOnceAfterEachLossOfTheCluster` and two more cases, and `regressions/spool_confirms_lost_record_with_reused_id.py`, which failed without the fix.
- **Cost.** Such a confirmation takes about one more batch, and waits, with its worker's other queries, while a worker that may hold input is unreachable. After a loss, the resends add duplicates or repeat conflicts. A worker of release 0.4 counts each probe in `site_missing_records_total`.
- **Limits.** That bit is arbitrary in the entries of a client of release 0.4.
- **Not reproduced.** `remove-worker --accept-loss` was suspected of leaving the marker unchanged. It counts as a lost disk, so the leader logs a possible loss once the lost workers span two domains.
  The spool resent all 100 records in one run each of concurrent removals, consecutive removals, and one removal beside an emptied disk. `single_copy` was not run.

## That fix caused three bugs

An independent, model-run trial of the fix found them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a loss that preceded the spool, its second process resent its records, which reopened dismissed conflicts. | A new spool had the marker 0 until its first confirmation. | Polls carry the marker, and the spool asks its worker for it before the first frame. A worker of release 0.4 answers that empty query at once too. | `SpoolTest.resendsNothingAfterARestartForALossBeforeItsFirstConnection`, `ConfirmationRelayTest`, `regressions/earlier_loss_reopens_dismissed_conflicts.py` |
| In such a cluster, `awaitPublication` threw after a restart for evicted records whose ids the client had assigned. | The same, and the state did not say who chose the evicted ids. | The state has a flag for that. | `SpoolTest.confirmsEvictedFramesWithAssignedIdsAfterALoss` |
| With two workers dead, `awaitPublication` did not return for published records with chosen ids. | The probe waits for all earlier input. | None: omitting the wait at feature level 4 [lost records](bug-level-4-probe-confirms-unplanned-records.md). | `known-bugs/chosen_ids_wait_for_dead_workers_at_level_4.py` |

The two cases of `SpoolTest` and the trial's scripts failed without these fixes. A marker that is [too new](bug-second-loss-keeps-spool-marker.md) lost records. One that is too old costs one needless resend. That happens if the worker has had no poll since its start, or if the loss comes later but before the spool has chosen ids.

**Open** (`known-bugs/chosen_ids_wait_for_dead_workers.py`). The leader cannot tell a published record from one that reuses its id and is held only by the dead workers, so the wait is needed after any restart or failover.
A client that has had only one connection could wait for just that worker's blocks. That was [tried and undone](bug-chosen-ids-wait-for-dead-workers.md).
The fix stays, because the old bug was worse: it lost records without notice, whereas this one delays a confirmation and loses nothing.
