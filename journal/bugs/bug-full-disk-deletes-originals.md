# Originals that a briefly full disk deleted were never repaired

An independent, model-run check of storage found it. Each of three disks was nearly full for 4 s, with `fully_replicated` in between. Then 3,000 equal resends were `unverified_duplicate`.

A worker reports the blocks that it has deleted at a limit, and the leader counts those as copies, so that repair does not undo expiry. The report outlasted the shortage.

A worker now forgets such a deletion once it has room, and its capacity is more than twice what it was then. A disk's capacity fluctuates with the unreleased log, so without that factor a worker at its limit would copy and delete the same blocks repeatedly. After a smaller dip of over a sixteenth, it forgets the deletion once it has had room for 5 minutes. Until then the dip counts as the disk's ordinary limit.

`BlockStorageTest.repairsBlocksThatADiskShortageDeletedOnceTheSpaceIsBack` and `repairsBlocksThatASmallCapacityDecreaseDeletedOnceTheCapacityIsStable` fail without the fix.
