# Usage was billed in a period that the subscriber never had

**Found by** independent, model-run tests of billing, of the manual's limits and of users' procedures.

**How it showed.** Two records with one event time were in two periods after `--allow-shrink`, or after a load while the subscriber's first record was unpublished. `--retroactive` exited with 0 and changed nothing after a dated change.

**Cause.** A deleted key means day 1, but no check saw deletions, and a subscriber whose row had gained a date counted as deleted. The scan of the ledger saw only visible batches. No check read `cycle_day_changes`.

**Fix.** `CycleDayCheck` keeps the present day of a subscriber with only dated rows, refuses to delete one with totals, and refuses a retroactive day that dated rows would override.

Waiting for the planned batches before the scan would have passed the first case, but under load a record can always be planned between the scan and the load. Holding all input during the scan was rejected, since it stops billing for as long as 90 million rows take. Instead, each partition checks its own state when it applies the load (`UsedDefaults`): an added key that already has state keeps the default. The command then reads the table back, and fails with those ids.

An independent, model-run test of the operator's tools then showed the same interval for a date that has begun, and deletions had it too. For those, the last chunk lists each subscriber with the earliest period that forbids its change, and the partition keeps the present row (`GuardedKeys`). A callback into the job would need no limit on that list, but would add to the job API.

**Cost.** A file without `--retroactive` may have 250,000 such subscribers. Each partition scans its keys twice in the batch of such a load, and the command reads the table once more.

**Closed periods.** A subscriber whose only records in that interval belonged to a closed period had no state left to find, so its adjustment stayed under day 1. Once a period is closed, the command therefore sends an empty chunk, from which each partition remembers the keys that leave it (`EvictedKeys`), and scans the ledger only when that chunk is visible. The cost is that wait: while publication is stalled, such a load times out and changes nothing.

**A first version** read the table back before it submitted the dated rows, so a timeout dropped them. An independent, model-run test of the fix found that; `PeriodTotalsIT.loadPlansDatedRowsBeforeItWaitsForPublication` shows it.

**Test.** `PeriodTotalsIT.noLoadBillsInAPeriodThatTheSubscriberNeverHad`, `subscriberBilledDuringItsChangeOrDeletionKeepsItsDay` and `subscriberAdjustedDuringALoadKeepsItsDay`.
