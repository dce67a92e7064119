# Workers that restart beside dead ones need an operator

**Open.** Model-run tests of the operator's tools and of the core found both cases. No fix was built this time; [the fence](../worker-fence-removal.md) was an earlier attempt at the first, and made records `late`.

| Case | Stop | Test |
|---|---|---|
| One worker is dead, and another restarts | The watermark and `period close` wait under `input_unreported`. | `known-bugs/worker_restart_blocks_period_close.py` |
| Workers of two domains are dead, and all other nodes restart | Input and reads wait until the lost workers are removed. | `known-bugs/restart_after_two_lost_workers.py` |

**The first case.** The silent worker may only be cut off from the leader, and may have acknowledged a block together with the other. If that one restarts on an earlier image, every reachable disk equals one after a harmless restart, and a close would omit acknowledged records.
After a crash, only a rule that workers acknowledge nothing without a leader could separate the two, and input must continue without one.
After SIGTERM, the worker could report its final inventory, as [a coordinator does](bug-coordinator-restart-beside-dead-one.md). That is not built. It must also rule out a process in between, which acknowledges input without having reached the leader.

**The second case.** The two silent workers span two domains, so they may have the only evidence of later batches and input. A restore of all running nodes to an image from after their failure, but before their return, gives the same disks as the harmless restart.
Continuing would then publish lower totals, as it [already does](../../docs/forks.md#restores-that-look-like-a-restart) beside one stopped domain. Removing a silent worker automatically does not help, because it [may hold the only copies](bug-001-silent-worker-removed.md) of acknowledged records.
