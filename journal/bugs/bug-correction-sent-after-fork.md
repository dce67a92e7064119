# A reject export that was sent after a resolution billed usage twice

An independent, model-run test of the operator's tools exported a `late` reject, resolved a fork, and then sent the correction: 400 bytes for 200. A `partial_record` and a `record_in_future` did the same.

The resolution kept only corrected and dismissed rejects from being billed. An open one could become valid, while its exported correction stayed valid too.

`OpenRejectIds` now adds the open rejects to the resolution. A late one misses the same windows again, and any other is quarantined.
The cost: a quarantined reject has the reason `corrected_before_fork`, since another reason would need a new plan version, and the log keeps its id for good.

`ForkIT.billsRejectOnceIfItsEarlierExportIsSentAfterTheResolution` billed 1,000 bytes for 500 without the fix; see also `OpenRejectIdsTest`.

The [limits for dismissed rejects](bug-resolution-changes-closed-rejects.md) apply here too. Open rejects of release 0.1 are left out, because they may be partly counted.

**Still open:** that reason is untrue for an open reject. An independent, model-run check of a recorded history reported 27 of them (`regressions/fork_replaces_reject_reason.py`). No fix was tried, and the change stays because the double billing was worse.
