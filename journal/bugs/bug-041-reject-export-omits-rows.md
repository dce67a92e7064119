# A complete export of the open rejects omitted some

Found by independent, model-run tests of the ledger. An export as of one batch lacked rejects that a later batch corrected, and one that spanned a failover had 19,000 of 24,000 rows. Both ended as complete responses.

Rejects were selected as of the query's batch but resolved with the latest state. A scan also sent one holder's position to another, which had carried other rows.

The export now resolves with the state of its own batch. It fails if rejects were both closed and carried after that batch, since rows may then be deleted. A position names the opening of the store that issued it, also for `audit gaps`, and any other refuses it. The cost is that such an export must be repeated.

`OpenRejectsTest` shows it in `exportListsRejectsThatALaterBatchHasClosed`, `exportFailsIfRejectsThatWereOpenHaveBeenDeleted` and `exportDoesNotContinueInAnotherStore`.
