# Damage was found after `fully_replicated`

`RepairTest.findsAllCorruptionBeforeFullyReplicated` failed at seed 2 after other fixes had changed its timing: 31 damaged blocks were found after the cluster
had reported full replication. All 31 were released, so no needed copy was missing.

The first scrub after a start skipped blocks that were released before it reached them. It now reads every block that was live at the start, which is no more
than it could already have to read.
