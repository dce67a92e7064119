# A fenced worker was removed with the only copy of acknowledged records

**Found by** an independent, model-run check of [the fence](bug-restart-beside-dead-worker.md).

**How it showed.** With no leader, a fenced worker acknowledged 100 records together with a worker that ran on an empty or old directory. That worker then got its former directory back, and the fenced one stopped. `remove-worker` finished, and 100 of 200 records were billed, with no alarm.

**Cause.** A restarted worker's stored fence counted as proof that it had acknowledged nothing with the fenced workers. It proves that only for that directory, and no reachable disk differs from one after a plain restart.

**Fix.** For a removal, only a process that has run since before the fence is proof. `InputReporter` remembers which workers were fenced at its start, and raises `input_unreported` for one that drains. `DrainPolicy` then removes neither of the two until the fenced one returns or `--accept-loss` is given. It already waits for every live worker's report on the drain, so no alarm can come too late, and a new leader gets it too. When such a worker leaves the fence, the restarted one asks for another reconciliation.

**Cost.** If a worker of another domain has restarted since a dead one became unreachable, removing the dead one needs `--accept-loss`, as it did before fences.

**Not built.** A started worker could refuse replicas until a leader has polled it. Input would then stop after a power loss until a leader is elected, and whenever one of two running domains restarts without a leader. Refusing only on an empty directory would leave the case of an old one, which the two workers cannot tell from a plain restart.

**Tests.** `UnreportedInputTest.keepsFencedWorkerAndAnotherThatHasRestarted` fails without the fix. On real processes the removal now waits, and all 200 records are billed, with an empty and with an old directory.

**What remains.** The watermark, expiry and `period close` still trust the fence, so these records can be `late`, or meet expired state. Preventing that would stop either input without a leader, or time after every restart beside a dead worker. `holdsWatermarkForFencedWorkerIfAnotherHasSwappedItsDirectory` is expected to fail.

An independent, model-run test of the fix showed one more cost. If one worker is fenced, a second restarts, a third dies and the first returns, the watermark waits for the third, with `input_unreported`. Totals continue and are exact.
