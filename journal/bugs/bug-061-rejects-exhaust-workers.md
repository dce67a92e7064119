# A batch of rejects put every worker into a crash loop

Found by an independent, model-run test of the ledger. A backlog of 4.1 million records with times in seconds ended workers of 512 MiB with `OutOfMemoryError`, again after each restart.

Every map task copied the reason's text for each reject into a growing array, on all compute threads at once. The batch limits do not allow for that.

A task's rejects now share one copy of each reason. That alone failed with two alternating reasons (25 exits in 60 s), because the encoding shared only adjacent ones. Encoded rejects therefore have a dictionary of their reasons; the map output of plan version 2 keeps its layout, which its hash covers. That run still had 25 exits, since ten tasks each held up to 300,000 decoded rejects. `RejectBuffer` now keeps them packed, and decodes one column at a time. A job that puts a record's values into every reason still needs memory for each.

`MapOutputTest` and `ColumnsTest` show it.
