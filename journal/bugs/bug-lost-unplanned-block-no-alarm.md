# The loss of an unplanned block raised no alarm

Suspected by an independent, model-run review of the documents. It takes damage in two failure domains, which bit rot can bring about unnoticed.

The leader forgot a block that left its last inventory, since a single copy may never have been acknowledged. It now remembers which blocks were durable when they lost a copy,
and raises `input_lost` with the count and the first ids. A leader that never saw the block cannot know of it.
`LeaderFaultsTest.raisesAlarmWhenDurableUnplannedBlockLosesEveryCopy` shows it.

## Bit rot before the scrub

`fully_replicated` stays true while a running worker's logs are damaged and unread. No check can close that window, because damage can also happen between the check and the operator's next step.
On real processes, every log of one running worker was damaged, and another worker's directory discarded. With three workers nothing was lost, even with the only ledger node emptied too,
and with two nothing while the ledger kept its disk. With two workers and an emptied ledger, the cluster stopped with `checkpoint_missing`; the old directories restored every total.
The runbook now keeps them.

Short of restarting every worker, an operator could not rule out such damage before discarding a disk. `tally cluster scrub` now makes `fully_replicated` false until each worker has reread its data (`RepairTest.requestedScrubFindsAllCorruptionUnderRunningWorker`).
It covers no file of a ledger node or a coordinator. Without that command the case stays a known issue: a status request cannot reread gigabytes. By reading, a drain needs no scrub, since it leaves copies in two domains.
