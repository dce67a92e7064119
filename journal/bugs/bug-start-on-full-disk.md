# Nodes could not be started on a full disk

An independent, model-run test of the core filled a stopped cluster's disk. `cluster start` failed and left one node running that `cluster stop` could not find. `tally node` failed if its temporary directory was on that disk.
Both wrote a new file before the node could delete its reserve.

The pid file is now overwritten in place, and a child whose pid cannot be recorded is killed. `bin/tally` reads the node's command line from a pipe. It costs nothing.
Tests: `regressions/start_on_full_disk_loses_process.py` and `regressions/node_needs_temporary_space.py`.

An independent, model-run test of this fix found that a here-string in `bin/tally` still needed a temporary file with bash 5.0. It is a pipe now.
