# One worker's full disk stopped all releases, or left records unbilled

An independent, model-run test of storage found it. Another process filled the disk of one of five workers; no batch was released, and the other four refused input once their logs were full.
In a second case, acknowledged blocks with one live copy stayed unplanned, because their repair target was full while another worker of its domain had space.

The leader chose the holders of checkpoints and repairs by a hash that ignored disk space, so it chose the full worker at every retry, and that worker refused in silence.

A worker's report now has a `DiskLevel`, which says which kinds of copies do not fit. A refusal keeps its level reported for 15 s, since a large page can be refused above the threshold.
The leader skips such workers when it chooses targets, does not wait for a third checkpoint that no domain has space for, and raises `worker_disk_full`.
A full worker stays eligible and its copies still count, or repair would copy all its data onto the others. The cost: with three domains and one full, released checkpoints have two copies, and `fully_replicated` is false.

`FullDiskTest.releasesWhileOneWorkersDiskIsFull` and `repairsUnplannedBlocksOnWorkerThatHasSpace` show it.
