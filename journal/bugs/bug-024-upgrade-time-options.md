# An upgrade's time zone was ignored, or applied although it was refused

**Found by** independent, model-run tests of recorded histories, of jobs and of the cluster.

**How it showed.** After an upgrade during a job alarm, records counted on the old zone's day while `job status` showed the new zone. After a refused upgrade, they counted on the refused zone's day.

**Cause.** A replan kept the plans' times. An allocation took its zone from any upgrade among its commands, before the log had accepted it. Later batches copied the logged rules for as long as the version number stayed.

**Fix.** A replan carries its version's zone rules and event time limits. For an allocation, the leader runs the commands on a copy of `JobRegistry`; this is exact, because the log ignores an allocation whose previous plan has changed. Logged rules are copied only if they are the version's zone, which also corrects a cluster that an earlier build left with the wrong one.

**Tests.** `LeaderCommandsTest.rerunsFailedBatchWithTimeOptionsOfUpgrade` and `ignoresTimeOptionsOfRefusedUpgrade`.
