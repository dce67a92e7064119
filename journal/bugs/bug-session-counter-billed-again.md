# `session-totals` billed a counter again, or to the wrong account

Independent, model-run tests found the first two cases. The others were known issues.

| Symptom | Cause | Fix |
|---|---|---|
| A session reported 1,000 and then 1,500 bytes in another rating group, and was billed 2,500. | The rating group was part of the session's key. | It is now state, and another group is rejected as `rating_group_changed`. |
| The correction of an evicted session's reject billed its whole counter again. | The export gave it a new id, like a record that is in no total. | Such rejects keep their own ids, unless they are exported with `--bill-anyway`. |
| After a change of account, a delayed update made the new account's later month negative. | The second stage joined the current account. | The first stage joins it, and remembers the account of each period's first update. With counters that never decrease, all moved usage is a part of that update's increase. |
| A restart was missed if its counters arrived first. | Only a later and lower update was refused. | An earlier and higher one is refused too, unless [the later one is dated in the future](bug-misdated-update-rejects-session.md). |

Billing each increase to its update's rating group was not chosen. The groups' totals would depend on the order of arrival, and a source with one counter per group would be billed too little without a reject.

All but the second fix need another key or other state, so they are selected by the job option `state_version=2`, which every new cluster gets. A cluster of release 0.4 cannot get that key: the counters of one session can be in several partitions there, and nothing says whether they are one counter or several.
A restart whose counters pass the old ones between two updates looks exactly like a session that continues, so no check can find it.

The cost is the account id in each session's state and in each forwarded row. Sessions are now partitioned by subscriber, for which the job API has `partitionByFirstField`.

Tests: `SessionTotalsJobTest`, `SessionTotalsVersion1Test` (expected to fail for the cases that a cluster of release 0.4 keeps), `regressions/session_correction_bills_counter_again.py` and `regressions/rating_group_change_bills_counter_again.py`.

## Clusters of release 0.4

The job option `check_sessions_from=DATE` gives such a cluster the checks within its state layout. It is a job version, so published batches replay without it, and it needs feature level 5, because release 0.4 cannot load it.
The recent updates and the rating group are appended to the session's one string field. A session that starts on or after DATE has the rating group 0 in its key, so all its updates meet in one row. DATE must follow every start date that an accepted record can have, and is permanent; otherwise a running session would get a new key.
The cost is a longer string that each update rewrites; its speed was not measured. Tests: `SessionTotalsVersion1Test`, whose three cases were expected failures without the option, `SessionTotalsCheckedVersion1Test` and `regressions/session_checks_in_earlier_cluster.py`.

An independent, model-run review noticed that the earliest date followed only the current `max_future_time`. After that was lowered, an accepted session could get another key and be billed again.
The date must now also follow the latest accepted event time (`SessionTotalsVersion1Test.firstCheckedDateFollowsASessionThatAHigherFutureLimitAccepted`).
Only level 5 stores that time, so a session that was accepted at level 4 was still billed again (2,100 bytes for 1,100). `tally job upgrade` now also looks for later start dates in the ledger's output `sessions` (`SessionStartCheck`), which costs one scan and the reader's credential.
`regressions/lowered_future_limit_bills_session_again.py` failed without that.
Without the option, restarts are still missed: `reportsRestartedCounterWithoutFirstCheckedDate` is expected to fail.

## What stays open

| Case | Attempt or argument |
|---|---|
| A restart passes the old counters between two updates, or arrives first with a future time. | The input equals that of a valid session, which must be billed, so no fix is possible. |
| The update that shows a restart arrives after four later ones, outside the session's longest gap. | An update between two others is valid only if its counters are between theirs, so an exact check needs every update of the session, and no bounded state suffices. An attempt rejected each update that precedes the four stored ones with lower counters. It reported the restart, but rejected valid delayed updates in `orderOfUpdatesAndAccountChangesLeavesNoNegativeRowAndTheSameMonths`, and was not kept. |
| State version 1: another rating group in a session with an earlier start date or none | Its rows are partitioned by rating group. An update does not say whether such a session began before the upgrade, so it can neither move to the new key nor see the other groups' rows. `rejectsAnotherRatingGroupInASessionWithoutStartDate` is expected to fail. |
| State version 1: the account of moved usage | No state names the account that was billed, so that is lost for running sessions. For new ones, the first stage cannot join `accounts`, which is partitioned by subscriber, and the second has no string field to keep an account in. A fix needs an upgrade that changes a stage's state layout in checkpoints, changelogs and the ledger, which was not built. Rejecting every update that moves usage would reject valid input at each month's end. `subtractsMovedUsageFromAccountThatWasBilledForIt` is expected to fail. |
