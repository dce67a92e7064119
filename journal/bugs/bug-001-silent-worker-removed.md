# A worker with the only copy of acknowledged records was removed

An independent, model-run test of the manual's caveats let two workers acknowledge 100 records while the coordinators were paused. One then lost its disk, and the other stayed down. `remove-worker` finished for that one, and 10 of 110 records were billed, with no alarm.

An acknowledged block is in two domains, so the leader took the reports of all domains but one as complete. That holds only if those workers still have what they once synced. A restarted worker may have an empty or an old disk, and an old disk cannot be told from a current one.

A worker's inventory is now *unreconciled* after each start and after it drops a damaged block. `InventoryReconciler` tells it that it is reconciled once the leader has seen every block acknowledged until then, and each is planned or durable again. The worker remembers this, so a failover needs no clock and no log entry. A new member that reports within 5 s of joining is reconciled at once, so that a replacement can be added before a dead worker is removed. While unreachable and unreconciled workers span two domains, none of them is removed, and after 10 s the alarm `input_unreported` names them. `remove-worker --accept-loss` overrides that. `fully_replicated` includes the reconciliation.

Comparing each worker's uptime with the time up to which input is planned was not chosen. A new leader does not know that time, so every failover beside a dead worker would have held the removal.

The cost: with one worker dead, the restart of another in a second domain holds its removal, the watermark and expiry until it returns or its loss is accepted. Input and totals continue. [A later fix](bug-restart-beside-dead-worker.md) ends most of this.

Test: `UnreportedInputTest.keepsStoppedWorkerThatHasTheOnlyCopy`.
