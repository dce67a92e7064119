# The check of a peer's user stalled a local cluster with many sites

A model-run measurement of `workers-300.json` found this at f7f4d5c2. The [fix that keeps other users out](bug-local-cluster-serves-other-users.md) caused it; 0.4.0 does not have it.

With 300 workers and 40,000 sites on a shared machine, no record was visible until 325 s after the start, when the feed had ended. The threads `peer-user-check` took 22 of the 32 cores, 18 of them in the kernel.
Each worker read all of `/proc/net/tcp` for each group of new connections. Sites timed out during those reads, and their new connections caused more of them.

`SocketDiagnostics` now asks the kernel for the one socket, with `sock_diag` through JNA. The kernel answers with a listener if no connection matches, so the answer's remote port is compared too.
The tables remain for a kernel without `tcp_diag`, where refusing every connection would be worse. A node logs that case.

Cost: the dependency JNA, whose native library a node without TLS loads at its first check.
Test: `SocketOwnersTest.findsOnlyOpenSocketsWithoutReadingTables` offers no tables, so the former code cannot pass it. It was not run against that code.

An independent, model-run trial found that JNA created `?/.cache` in the working directory of a user without a passwd entry, whose `user.home` is `?`. Such a node now sets `jna.tmpdir` to `java.io.tmpdir`.
`regressions/node_creates_directory_for_unknown_home.py` is the trial's script, which failed before.
