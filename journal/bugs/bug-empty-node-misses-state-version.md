# An empty node that started before the coordinators exited

An independent, model-run trial of recent fixes found it. An emptied `session-totals` worker whose file omitted `state_version` exited with status 2, which systemd does not restart.

It asked the coordinators for the [omitted option](bug-add-ledger-hangs-with-stages.md) once, and then assumed that the cluster had none. A worker or ledger node now retries every second until a coordinator is reachable.
`regressions/empty_node_misses_state_version.py` shows it, and got exit code 2 without the fix.
Cost: such a node logs each attempt, and serves nothing meanwhile, not even `/health`.

An emptied coordinator exited in the same way. It now waits too. So that the coordinators of a new cluster do not wait for each other, a waiting one reserves its HTTP port, and each stops waiting once a majority has done so and none serves.
At first, an accepted connection sufficed. An independent, model-run trial showed that the kernel accepts one for a paused peer too, so the coordinator exited beside it (`PortReservationTest`). A paused peer now costs 10 s per attempt.
A closed connection did not suffice either, [because of proxies](bug-proxy-ends-wait-of-empty-coordinator.md).
`regressions/empty_coordinator_misses_state_version.py` was an expected failure before. `regressions/session_checks_in_earlier_cluster.py` starts a new cluster in this way.
