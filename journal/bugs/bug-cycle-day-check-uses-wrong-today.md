# A dated cycle day split usage that was already billed

Independent, model-run tests loaded a cycle day for tomorrow after a record of tomorrow, and one for yesterday while plan time was held back. Two records with one event time were then billed in two periods.

The check covered only dates up to plan time. It now covers every date that a valid record can have: up to the later of plan time and the agreed clocks, plus `max_future_time`. By default, a change for tomorrow therefore needs `--retroactive` if the subscriber has totals in that period.

Such tests found two more cases, which are fixed from feature level 5.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| After a lowered `max_future_time`, a change for tomorrow split billed usage. | The check used only the current limit. | The metadata keeps the latest valid event time of any record, and the check covers it. | After records were billed under clocks that were ahead, changes up to that time need `--retroactive` for subscribers with totals in that date's period. |
| Records that arrived during a load were billed in a period that neither table had. | Undated and dated rows took effect in two batches. | One command holds the last chunks of both tables, and the leader plans both or neither. | Such a load takes one more batch. |

Loading the dated rows first was considered, but is wrong if the new undated day equals the dated one.

Tests: `JobRegistryTest`, `StreamTimesTest`, and in `regressions/`, `cycle_change_of_tomorrow_splits_usage.py`, `lowered_future_limit_splits_usage.py` and `cycle_day_load_applies_in_two_batches.py`. The last two were expected failures until these fixes.
