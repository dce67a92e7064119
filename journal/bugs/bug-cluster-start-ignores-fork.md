# `cluster start` succeeded for a forked cluster

An independent, model-run test of the operator's tools found it, after a restore of the coordinators beside running nodes.

**Cause.** The command looked for a fork only while some node was not ready, and nodes that have kept running are ready before the leader finds one.

**Fix.** It also looks while it waits for full replication.

**Test.** `regressions/cluster_start_ignores_fork.py`.
