# A stopped delivery filled the ledger's disk

An independent, model-run test of the connectors found it: with disks of 64 MiB, reads got 503. The audit trail keeps events until every delivery has passed them, and nothing bounded that.

A ledger node or coordinator whose trail is held for events now raises `events_fill_disk` below 4 GiB of free space, or a third of a smaller disk. While that alarm lasts, the leader plans no input.
It still plans commands, and one batch after each change of the oldest cursor, since only a batch tells the trail what may expire. Refusing input at the workers was not chosen: it needs a new message, and their backlog would still fill the disk.

`EventSpaceTest` shows the leader's side; without the fix, it planned the input. The script that found the bug passes, and billing resumed after `deliver --remove`.
Cost: billing pauses until the delivery runs, and for the 30 s in which the alarm expires. It needs no feature level.
