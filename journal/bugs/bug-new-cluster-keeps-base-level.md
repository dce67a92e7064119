# A new cluster stays at feature level 4

**Found by** an independent, model-run trial of the fixes after 0.4.0.

**How it showed.** `cluster start` succeeded and left a new cluster at level 4, without the fixes of level 5, if an earlier start had been interrupted, the nodes were started one by one, or a data directory was an empty mount point.
The alarm `upgrade_unfinalized` followed.

**Cause.** Only a command that found no data directory at all took the cluster for new.

**Fix.** A start that finds no data in any node's directory creates `run/first-start`. While that file exists, the command that leaves all nodes running finalizes the cluster, and then deletes the file.
A host with only some of the nodes never finalizes, since its empty directories say nothing about the others; the documented set-up of several hosts runs `finalize-upgrade`.

**Test.** `regressions/new_cluster_keeps_base_level.py`. All three cases gave level 4 without the fix.

**Cost.** `cluster start --node` waits for the whole cluster if it starts the last node of a new one.
