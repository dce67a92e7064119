# The fence around unreachable workers is deleted

The [fence](bugs/bug-restart-beside-dead-worker.md) let time advance after a restart beside a dead worker. It trusted a file that can be rolled back, and had two known defects:
the watermark passed acknowledged records after a swap of directories, and two live domains refused input while no leader could end the fence.

| Option | Result |
|---|---|
| Keep it | Both defects stay. No reachable disk shows a swap. |
| Let a worker end its own fence | A rolled-back disk hides that it did. |
| **Delete it** | Both defects end, and about 250 lines go. After a restart beside a dead worker, the watermark, expiry and closes wait under `input_unreported`. Totals continue. |

A stored fence entry is read and ignored.

## Replaced tests

| Before | Now |
|---|---|
| `advancesTimeAfterRestartsBesideWorkerThatDiedEarlier` | `holdsTimeAfterRestartsBesideWorkerThatDiedEarlierUntilItReturns`: the same faults; batches continue, the alarm names both workers, and time advances after the return. |
| `countsNoCopyOnFencedWorkerUntilTheLeaderReachesIt` | `acknowledgesWithLongUnreachableWorkerBeforeTheLeaderReachesIt`: the same faults; the input is acknowledged and billed. |
| The expected failure with a swapped directory | `holdsWatermarkForDeadWorkerIfAnotherHasSwappedItsDirectory`, on every scenario seed and with a check of the totals. |
| `fence_defers_input_without_leader.py` | `regressions/returned_worker_acknowledges_without_leader.py`, with the same checks. |
| `namesWorkerFenceInDeferral` | Deleted with that message. |
| Four tests with `Fenced` in their names | Renamed. One expects the leader's text of `input_unreported`, since workers no longer raise it. |
