# Hosts that started before their restored data formed an empty cluster

An independent, model-run test of the operator's tools found it. After `tally restore --hosts`, nodes with only `cluster.conf` and credentials acknowledged input, and showed totals without any restored record.

**Cause.** Nothing in the file said that the log must not be empty.

**Fix.** A restore writes the setting `restored = 1`. A leader whose log follows no restore then verifies nothing and raises `history_unverified`, and no worker accepts input without a leader before its first poll.
Such a coordinator still leads, because `resolve-fork` needs that after the loss of all coordinators' disks.

**Test.** `regressions/restored_hosts_start_empty.py`.

**Limit.** Release 0.4 refuses the setting, so it is written only for a cluster of feature level 5.
