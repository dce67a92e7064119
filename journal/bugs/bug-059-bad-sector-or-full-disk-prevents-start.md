# A bad sector or a full disk kept a node from starting

Independent, model-run tests of storage and of the ledger found it. With one unreadable page, a worker or coordinator failed every start, and a shard failed every opening although three other copies held the item.
On a full disk, a worker halted at a membership change and then failed every start, before it could delete its released blocks.

Recovery passed on every read error, and it had to write before anything could be deleted.

`DiskReads` calls a read error a bad sector only if it occurs [six times](bug-intermittent-reads-erase-archives.md) while a probe file can be written and read back in between. Taking every repeated error for damage would erase whole stores during an outage of the device.
The ledger, the archives and the small files treat a bad sector as damage. A worker's log skips the page, but neither ends nor deletes the file, so a later start finds the records if the page returns.
A coordinator gives up unreadable entries only when a leader with a quorum answers it; otherwise it stops after 60 s with its log unchanged.

Each node keeps a reserve file, which it deletes when it opens a store on a full disk, and a log reuses an empty last file instead of writing an end marker into it.
A later test of the operator's tools found that `tally node` failed even earlier, at its file of compiler directives; it now starts without them.
The reserve costs 1 MiB on a worker and up to 32 MiB on other nodes. It does not help while another process takes every byte that becomes free.

`ReadErrorsTest`, `ScrubTest.repairsBadSectorButErasesNothingWhileAllReadsFail`, `BlockStorageTest.startsRepeatedlyOnFullDisk` and `SmallDiskTest.opensShardOnFullDiskWithItsReserve` show it.
