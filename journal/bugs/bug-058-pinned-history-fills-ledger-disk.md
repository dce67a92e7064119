# A slow export or a lagging copy filled the ledger's disk

Independent, model-run tests of the ledger found it. With one slow reader of `/v1/totals`, or a slow link to a hot copy, a disk of 48 MiB was full after 55 s, and the shard never opened again.

A scan or a copy pinned the history that it needed, whatever the free space. A shard had to write an index image to open, and only an open shard deleted history.

Pins are now ignored while the free space is below half of what the ledger tries to keep free, and the sink's recycled files are deleted then. The scan fails, or the copy is seeded again.
A shard opens on a full disk with the node's [reserve file](bug-059-bad-sector-or-full-disk-prevents-start.md).

`SmallDiskTest.deletesPinnedHistoryInsteadOfFillingTheDisk` shows it.
