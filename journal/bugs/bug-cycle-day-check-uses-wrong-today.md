# A dated cycle day split usage that was already billed

Independent, model-run tests loaded a cycle day for tomorrow after a record of tomorrow, and one for yesterday while plan time was held back. Two records with one event time were then billed in two periods.

The check covered only dates up to plan time. It now covers every date that a valid record can have: up to the later of plan time and the agreed clocks, plus `max_future_time`. By default, a change for tomorrow therefore needs `--retroactive` if the subscriber has totals in that period.

**Not fixed:** a file with dated and undated rows still takes effect in two batches. Loading the dated rows first was considered, but is wrong if the new undated day equals the dated one. The leader would have to plan or refuse the last chunks of both tables together.

Test: `regressions/cycle_change_of_tomorrow_splits_usage.py`.
