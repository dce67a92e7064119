# A past effective date split one instant's usage over two periods

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A record of 2 April was billed by day 1. A change to day 28 from 28 March was then loaded without a warning, and a record of the same instant went to another period.

**Cause.** Dated rows were not checked against the ledger.

**Fix.** Without `--retroactive`, a new change whose date has begun is refused if the subscriber has totals in a period that reaches that date. Loading the same change again is still allowed.

The check reads visible totals, so it missed a subscriber whose first record of those periods was planned while the command ran. The [fix of bug 22](bug-022-cycle-day-periods.md) covers those.

**Test.** `PeriodTotalsIT.noLoadBillsInAPeriodThatTheSubscriberNeverHad`.
