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
- **Limits.** That bit is arbitrary in the entries of a client of release 0.4. `remove-worker --accept-loss` does not change the marker.
