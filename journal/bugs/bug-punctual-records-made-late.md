# The cluster made punctual records `late`

Independent, model-run tests of clocks and windows found these cases.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A backlog of frames that span up to 10 s | A block stores no such span, and the leader took the frame's latest time for its earliest. | It subtracts 10 s, which also covers stored blocks. A backlog keeps up to 10 s more of windows open. | `RunCollectorTest` |
| A window on the input's second timestamp | The watermark follows the first. | A new cluster refuses the job. A running one keeps it, since no upgrade can change a window, and so does a job that computes the field. | `LoadedJobTest` |
| `time accept` after clocks that were ahead | It closed every window that had started. | From feature level 5, the plan has the lowered watermark, and only windows that it had closed stay closed. | `BatchContextsTest`, `BatchTimeRulesTest` |
| The recovery from clocks that were behind | The watermark passed the rejects before their correction. | Corrections count in [adjustment rows](bug-late-reject-cannot-be-billed.md). | `WindowAdjustmentsTest` |
| A site's slow clock | `send` did not sort rows that its clock put in the future. | Without a hold, it sorts by the rows' times alone. | `regressions/slow_sender_clock_makes_file_late.py` |
| A lowered `min_event_time` | With a site's credential, the check of a file's order skipped rows before the configured value. | If the file has no row from the configured value on, it checks all rows from 2001. | `regressions/lowered_min_event_time_makes_rows_late.py` |

The first fix of the last case checked every site's file from 2001. An independent, model-run test of that fix found that one row of a reset clock, which the cluster would reject, then made `send` refuse an ordered file. The second fix counted the earlier rows only in a file that the configured value would reject whole (`regressions/implausible_row_refuses_site_file.py`), so those of a mixed file were `late`.
A site now reads the current value from `GET /v1/time/limits` if its file has such a row (`regressions/mixed_backfill_makes_rows_late.py`, which failed with about 500,000 rejects). The cost is a second scan of that file. A site that cannot reach the leader still follows the second fix.

An independent, model-run test also found that a second `time accept` closed an open window. The plan combined the highest lowered watermark with the latest accept's time. It now keeps both for each accept, and merges the oldest beyond eight (`BatchTimeRulesTest`, `BatchContextsTest`). The test's script had 5 `late` records before this fix, and none after it.
