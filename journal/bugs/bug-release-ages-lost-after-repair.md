# A restart after a repair forgot which originals are newest

An independent, model-run test of recent fixes lowered `resend_index_bytes`, replaced three workers' disks in turn and restarted the cluster. In both runs, 200 of 300 equal resends of the newest records became `unverified_duplicate`; at `cb435ba5` all 300 did. The billed count was right.

**Cause.** Repair appends the newest blocks first, so only the file `retained-blocks` has their order. `RetainedBlocks` wrote it only after 256 MiB of unlisted blocks.
A start also recovers deleted blocks from files that still exist. The leader released them again, which made them the newest, and kept their whole segment from expiring.

**Fix.** The next maintenance step after a repaired page writes the list, unless the disk is near its reserve. No block counts as newer than a later one of its segment.

**Cost.** One small synced file every 500 ms while released blocks are repaired.

**Test.** `BlockStorageTest.keepsTheReleaseOrderOfRepairedBlocksAcrossRestart` fails without the fix, and with its first part alone. On real processes, 600 of 900 resends were unverified before, and none afterwards.

By reading, a crash still forgets the ages of the last 500 ms of a repair, and a segment that was deleted entirely returns as the newest if its file still exists.
