# A batch of rejects put every worker into a crash loop

Found by an independent, model-run test of the ledger. A backlog of 4.1 million records with times in seconds ended workers of 512 MiB with `OutOfMemoryError`, again after each restart.

Every map task copied the reason's text for each reject into a growing array, on all compute threads at once. The batch limits do not allow for that.

A task's rejects now share one copy of each reason. No format changes.

`MapOutputTest` shows it.
