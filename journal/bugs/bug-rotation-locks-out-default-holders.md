# A rotation locks out clients with a copy of a default credential

Found by an independent, model-run trial of the rotation's check for active clients. Open.

**How it shows.** A client polls with its own copy of `reader/default.pem`. `rotate-authority switch` does not name it and issues the nodes' credentials again, so the next poll fails.

**Cause.** `OutdatedClientFinder` ignores a default holder's uses from before its file's modification time, which `switch` has just set. Only a use within the next 2 s counts.

**Why it is open.** `tally` commands present the same certificate, so a node cannot tell them from a copy. Without the exemption, a command such as `cluster status` would delay a rotation by up to 10 minutes.
A fix needs commands to identify themselves to `RecentClients`. None was tried. Release 0.4 detects no client at all.

**Test.** `known-bugs/rotation_locks_out_default_reader.py`.
