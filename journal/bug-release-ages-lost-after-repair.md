# A restart after a repair forgets which originals are newest

An independent, model-run test of recent fixes lowered `resend_index_bytes`, replaced three workers' disks in turn and restarted the cluster. In both runs, 200 of 300 equal resends of the newest records became `unverified_duplicate`; at `cb435ba5` all 300 did. The billed count was right.

By reading, `RetainedBlocks` saves the release ages only after 256 MiB of unlisted blocks.

The bug is open and has no test. Saving the list after a repair is the likely fix.
