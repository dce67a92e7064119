# Unreleased blocks and plans exhausted the heaps

An independent, model-run test of storage found it. During a long outage with small frames, every worker ran out of heap at 0.2% of `max_log_bytes`, and again at each restart.
While releases stalled under 120,000 frames a second, a majority of the coordinators did.

Only bytes on disk were bounded, although each unreleased block takes about 300 bytes of heap. Nothing bounded the unreleased plans.

A worker's log is now also full when the index of its blocks takes a quarter of its heap; replicas and repair have margins above that. With 1 GiB that is 840,000 blocks.
The leader measures the plans against an eighth of its heap. As they approach it, checkpoints run as for a filling log, whatever `checkpoint_interval_millis` is. At the limit it plans commands and verdicts but no blocks, and raises `plan_memory_full`.

`BlockStorageTest.boundsUnreleasedBlocksByTheHeap` and `OverloadTest.boundsUnreleasedPlansByTheLeadersHeap` show it.
