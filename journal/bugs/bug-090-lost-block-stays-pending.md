# A lost, unacknowledged block stayed pending

An independent, model-run test of storage found it. A worker stored 5,000 records that it could not acknowledge, and returned on an empty disk. After the resend was billed, `audit reconcile` showed 5,000 pending until the leader changed.

The leader forgot the runs of a fetched block only when it planned the block.

It now also forgets them when the last inventory that listed the block no longer does. An unreachable worker's last inventory still counts, and a worker that reports unreadable blocks removes nothing.

`RunCollectorTest.forgetsPendingBlockOnceNoInventoryListsIt` shows it.
