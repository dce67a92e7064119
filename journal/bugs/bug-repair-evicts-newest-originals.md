# After a repair, a full frame index dropped the newest originals

An independent, model-run check of storage found it. Three workers retained more frames than their index holds, and their disks were replaced in turn. Equal resends of the 300 newest records were then `unverified_duplicate`.

`FrameIndex` evicted in the order of the local log, and repair appends the newest blocks first. It now evicts in the order of release, as `RetainedBlocks` does, and unreleased blocks last.

`FrameIndexTest.dropsTheEarliestReleasesWhateverTheirOrderInTheLog` fails without the fix.
