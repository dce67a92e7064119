# Clocks that were wrong at a start rejected valid records and closed the running period

An independent, model-run test of the manual's caveats restarted the coordinators 60 days ahead. 100 current records were `record_too_old`, with no alarm, and `period close` closed the running period for good. On a first start two days behind, all records were `implausible_time`.

Coordinators that have all been stopped cannot tell such clocks from an outage, and nothing else was consulted. Three other sources now are:

- **The records.** After a long outage, the time from which ages are measured skips ahead only as far as the latest event time. Records therefore stay current even if every machine's clock is ahead.
- **The workers' clocks.** If most differ, the leader raises `worker_clocks_differ`. If most waiting frames agree with them and the plan would misjudge these, the leader plans no input until the clocks are corrected. Taking the workers' time was not chosen, since their clocks must not change a result; nor was waiting without the frames' evidence, since wrong worker clocks alone would then stop billing.
- **The command's clock.** `period close` requires the period to have ended on its own machine and on the workers too.

A first start with the same wrong clock on every node still cannot be detected. With clocks two days behind, all 2,000 records were rejected, with no alarm. The nodes observe exactly what correct ones do when the sites are two days ahead, and those records must be rejected. The rejects can be sent again. `ClockFaultsTest.raisesAnAlarmIfEveryNodeStartsWithTheSameWrongClock` is an expected failure.

Tests: `BatchTimeRulesTest.longOutageAgesRecordsOnlyOnceNewerRecordsConfirmIt`, `ClockFaultsTest.defersInputWhileWorkersAndSitesContradictTheClocksOfTheFirstStart` and `PeriodCommandTest`.
