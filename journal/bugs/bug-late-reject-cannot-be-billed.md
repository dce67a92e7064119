# A `late` reject could not be billed

An independent, model-run test of clocks and windows reproduced this known issue: the usage of a cut-off site or of a backfill was `late`, and so was its correction, which has the same event time.

From plan version 5, a correction counts in the adjustment row of each closed window. Its stream id identifies it, and the shuffle carries that as a flag. The row's `window_start` is 1 ms after the window's, and it is never evicted by the watermark, so later corrections add to it.

| Option that lost | Reason |
|---|---|
| A key field `adjustment_batch`, as in `period-totals` | It changes the output key, so no running cluster could get it. |
| Counting the record in the earliest open window | That window's total would be wrong. |
| Reopening the final row | Readers rely on final rows, and only the ledger has them. |
| Adjusting for every late record, without a correction | State would grow without an operator's decision. |

The cost is one packed column in the shuffle blocks of jobs with windows, and one resident row per corrected key and window. A slide of 1 ms leaves no key for that row, so such a job's corrections are still `late`.

Tests: `WindowAdjustmentsTest` and `regressions/cut_off_site_is_never_billed.py`.

An independent, model-run test of this fix found that a correction changed the last window that `closeBy` had closed: the bound was compared with the adjustment row's `window_start`, 1 ms above it. That row was not evicted either, and `finalizeWhen` had the same gap. Both now read the window's own start (`WindowKeyMapper`), which changes no other row and no format. Tests: `WindowAdjustmentsTest` and `regressions/correction_changes_closed_window.py`.
