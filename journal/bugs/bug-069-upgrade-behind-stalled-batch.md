# A stalled batch ignored or refused the upgrade that would cure it

**Found by** independent, model-run tests of the manual's limits and of users' procedures.

**How it showed.** An upgrade that was planned just before the alarm never took effect. After a load and an upgrade that stopped joining its table, every upgrade was refused.

**Cause.** Only a queued upgrade causes a replan. A replan required each loaded table among those of the latest version, because only their fields seemed to have been compared.

**Fix.** `job upgrade` repeats itself once if the job stalls an earlier batch while it waits. It does not for a `job_error` alone, since that would backdate new prices for a poison record that is about to be rejected. A table with a stored definition counts as compared, which it is.

**Tests.** `ReplannerTest.appliesAPlannedLoadOfATableThatALaterPlanNoLongerJoins` and `JobClientTest`.
