# An empty node that started before the coordinators exited (partly fixed)

An independent, model-run trial of recent fixes found it. An emptied `session-totals` worker whose file omitted `state_version` exited with status 2, which systemd does not restart.

It asked the coordinators for the [omitted option](bug-add-ledger-hangs-with-stages.md) once, and then assumed that the cluster had none. A worker or ledger node now retries every second until a coordinator is reachable.
`regressions/empty_node_misses_state_version.py` shows it, and got exit code 2 without the fix.
Cost: such a node logs each attempt, and serves nothing meanwhile, not even `/health`.

Open: an emptied coordinator still asks once, because the coordinators of a new cluster would wait for each other. If all others are down, it exits when they return, and a second start repairs it. No fix has been tried.
Test: `known-bugs/empty_coordinator_misses_state_version.py`.
