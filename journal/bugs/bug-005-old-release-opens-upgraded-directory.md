# An earlier release opened, and damaged, an upgraded data directory

An independent, model-run test of the cluster found it, by starting release 0.1 once on directories that a later build had used, as in an attempted rollback.
The coordinators lost their metadata log, and the ledger served 10,907 of 60,000 records under the latest batch number.

The stored formats had changed, but the directory's identity file still said `format=1`. Release 0.1 therefore ran its recovery, which deleted snapshot files and rewrote the ledger's index before it met a version that it refused.

A start now renames the identity file to `format=2` and syncs the directory before any store opens, so both earlier builds exit with 2.
The build before this one empties a directory of another identity if it contains `not-joined`, so that marker is now named `join-pending`. This release never empties a directory of a later format.
The node protocol went to version 3 in the same change. There is no way back after the first start, and all nodes must be upgraded together.

`DataDirectoryTest.raisesTheFormatVersionOfAnEarlierDirectory` fails without the fix.
