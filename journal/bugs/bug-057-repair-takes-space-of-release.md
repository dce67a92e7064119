# Repair and retried checkpoints took the space that a release needs

An independent, model-run test of storage found two ways to stop input for good. After a ledger outage had filled the workers' disks, the repair for a lost worker left no space for a checkpoint.
And while one worker could not store checkpoints, each retry stored another full image of the same batch on the other two, until their disks were full.

Repair was allowed into the space reserved for checkpoints, and the leader deleted only images of batches before the released one.

A copy command now says whether the copy is spare, that is, whether the data is in two domains without it. Spare copies stop where replicas do, above the checkpoint reserve.
The leader has a worker delete all but one image of a partition and batch. Images of earlier unreleased batches are left alone: a release that is in flight may name one, and the next release deletes them.
The cost: on nearly full disks, data keeps two copies until a release has made space.

`BlockStorageTest.repairsOnlyRequiredCopiesWithinTheReserve` and `FullDiskTest.keepsOneImageOfRetriedCheckpoint` show it.
