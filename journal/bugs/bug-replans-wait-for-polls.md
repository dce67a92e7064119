# Each poison record cost two polls

The simulator found it: seed 70500583 at commit ee3cb0e had not planned its backlog 120 s after the last fault. Nothing was lost.

Nearly every batch had a poison record, one batch ran at a time, and polls were 400 ms apart. The leader learned of a failed task at one poll, and of the screenings' results at another.

A worker now reports at once when its first task fails and when its queue of screenings becomes empty. The cost is a few more reports for each replan. A real screening also takes the time of a child process, which the simulator omits and this fix does not shorten.

`ReplanTest.drainsBacklogOfPoisonedBatchesWithLongPollInterval` has a backlog of about 205 such batches. Without the fix, its four seeds had planned at most 125 at the timeout. With it, they finish in 13 s.
