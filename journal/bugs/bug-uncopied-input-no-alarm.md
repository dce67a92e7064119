# A worker without peers stopped the watermark and its own removal, with no alarm

Found by an independent, model-run test of the core. One worker reached the leader but no other worker, and held a block that it had never acknowledged. After any worker's restart, the watermark stood still and `period close` failed. `remove-worker` of that worker hung. Nothing named the cause.

A restarted worker may have lost the second copy of an acknowledged block, so the leader waits until every single copy is durable again. This one could not be copied.

Remembering that the block was unacknowledged before the restart is not safe: it can be acknowledged between that observation and the restart. So the wait stays. The alarm `input_uncopied` now names the worker and the way out, and `remove-worker` prints it. The first text omitted `--accept-loss`, without which an independent, model-run check saw the stopped worker's removal hang with no reason; the alarm now covers that wait too.

`UnreportedInputTest.namesWorkerWithBrokenLinksWhoseBlockARestartedWorkerMayHaveLost` shows it.
