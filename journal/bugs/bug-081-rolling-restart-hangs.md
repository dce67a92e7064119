# `cluster restart` hung, and `cluster stop` on a copy stopped the original

Independent, model-run tests of the operator's tools saw `cluster restart` wait without output after an edit of a coordinator's domain or a ledger node's ports, and when it was repeated after an interruption. They also ran `cluster stop` on a copy of a running cluster's directory, which stopped the original.

The restart waited for a full replication that only its own later steps could bring: the old leader refused the coordinator's edit, the ledger node did not answer at its new port yet, or the node that the interruption had stopped was skipped. A copy has the original's pid files and cluster id, which were all that identified a process.

A coordinator's pending edit now keeps its alarm but does not count against full replication, since it places no copy. The restart asks only the leader and the node that it has just restarted. It refuses to begin while a member is stopped or a coordinator does not answer at its address, and prints the alarms during a long wait. A process whose configuration file is in another existing directory is not this directory's; that also works for nodes of older releases.

Another test let certificates expire. `cluster status` then named no cause, and `cluster stop` in a second directory reported success while all nodes ran, because a failed query counted as a stopped node. The status now shows the error of every failed query, and `stop` fails for a node that neither answers nor refuses the connection.

Tests: `ClusterStopIT`, `ScalingIT.rollingRestartNamesStoppedNodeAndAppliesEdits` and `NodeProcessesTest`.
