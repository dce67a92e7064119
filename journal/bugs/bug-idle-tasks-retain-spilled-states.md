# Idle tasks and samples exhaust a spilling worker's heap

**Found by** the project's CI: `regressions/flat_map_keys_exhaust_workers.py` failed once there, and then in 4 of 12 runs. Release 0.4.0 has both causes.

**How it showed.** A reduce task ran out of heap, the leader raised `job_error`, and billing continued after a recovery. Nothing was lost.

**Cause.** Heap dumps, of a copy of the script with 216 MiB instead of 256 MiB, showed two uses that no limit counts.

- Each pooled `ReduceTask` kept the rows of the last state that it had reduced, so a spilled state stayed in the heap: up to 55 MiB in these dumps.
- A sample of 256 records, each with 20 rows in 60 windows, built a state of 307,200 keys. It took about 40 MiB, and up to four samples run at once.

**Fix.** A task drops its references to the state at the end of each batch. A sample of a job with sliding windows ends with the record that reaches 16,384 rows. The sender chooses the records, so the message is unchanged.

| Worker heap | Before | After |
|---|---|---|
| 256 MiB, the script's | 4 of 28 runs failed | not counted separately |
| 216 MiB | 5 of 5 failed | 6 of 6 passed |
| 192 MiB | not run | 4 of 4 passed |

The two changes were not measured separately.

**Test.** `TaskMemoryTest`; its three cases failed without the fix.

**Cost.** A job with sliding windows runs its sample's records once more, to count their rows, and compares fewer records per batch if each has over 64 rows.
