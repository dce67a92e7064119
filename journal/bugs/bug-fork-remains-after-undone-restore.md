# A fork remained after a restore was undone

The recorded histories of an independent, model-run test of the core showed this once. The coordinators were backed up at batch 88, the job was upgraded, and the backup was restored at batch 106.
The cluster detected the fork. The coordinators then got their newer directories back, but 120 s later the fork alarm still refused input and reads.

**Cause.** A running worker takes the epoch and the poll number of any leader that is not behind it, also of one whose history it does not share. After more elections, the restored log has a higher term than the newer one.
The returned leader then saw "follows epoch=6" as a disagreement, for ever. With equal terms, the workers ignored its polls for as long as the fork had lasted.
The first suspect, `b1c4b102`, was not the cause: real processes of `cb435ba5` stay stopped too. The upgrade plays no part.

**Fix.** A worker at a fork drops the epoch of such a leader once that has been silent for 5 s and another one polls. It starts a new executor, as after a resolution. Its stored mark stays, so a real fork is still found.
The cost is those 5 s, and a recovery of the worker's partitions.

**Tests.** `ForkTest.resumesAfterUndoneRestoreWhoseLeaderHadHigherEpoch` and `resumesAfterUndoneRestoreWhoseLeaderHadHigherPollNumbers` fail without the fix.
With a random node fault and up to two more elections, 24 of 40 simulated runs stayed stopped before the fix, and 0 of 60 after it. Real processes resumed with exact totals.

**Open.** A worker that was down since the backup agrees with the restored log. If it reports before every current node, it stores a mark of the restored leader's branch, which the newer log lacks.
That equals the mark of a worker whose log has lost a fence or a membership change, so ignoring it would hide real forks, and was not tried.
`ForkTest.resumesAfterUndoneRestoreThatALaggingWorkerFollowed` is expected to fail, and shows that emptying that worker ends the fork without a loss.
