# `add-ledger` did not return on a new `session-totals` cluster

A rerun of the scripts of earlier independent, model-run tests found it. Release 0.4.0 passed. Stages were not the cause.

The first `cluster start` appends `job_options.state_version` to `cluster.conf`. The operator's own copy, deployed with the new node's entry, lacked that line.
The new node therefore stopped for its configuration, as every other node would have at its next start, and `add-ledger` waited for it for 15 minutes.

A node whose file omits the option now takes it from its stored membership, or asks the coordinators if it has not joined. The result is compared with the logged definition as before.
`add-ledger` and `add-worker` also fail with the cause while `configuration_mismatch` names their node.

`regressions/add_ledger_hangs_with_stages.py` shows it; without the fix, `add-ledger` timed out.
Cost: one HTTP request at the first start of such a node. [Another entry](bug-empty-node-misses-state-version.md) covers a start without a coordinator.
