# Input never resumed after an outage had filled the workers' disks

**Found by** an independent, model-run test of the core.

**How it showed.** The ledger was down until the workers deferred input. The backlog was then billed, but its new keys made checkpoints that did not fit, so no batch was ever released.

**Cause.** The reserve for checkpoints was the size of the stored ones, which says nothing of the keys in the unreleased blocks.

**Fix.** `DiskSpace` also reserves the size of the unreleased blocks. If they add much more state than that, the disk cannot hold two checkpoints of it anyway, which every round needs.
Three quarters of `disk_reserve_bytes` count towards that space. Two variants that counted none and five eighths of it refused input sooner than `refusesInputAtBoundAndResumesAfterRelease` allows.

**Test.** `BlockStorageTest.storesACheckpointAsLargeAsTheLogThatFilledTheDisk` failed without the fix: the checkpoint was not listed.

**Cost.** A disk that fills before `max_log_bytes` buffers about half as long an outage. Workers of one host are assumed to share a disk, so they buffer still less if each has its own.
A cluster that this bug has already stopped still needs more disk space.
