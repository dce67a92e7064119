# Large batches, wide files and one file name stopped commands

Independent, model-run tests of billing and of the clients found three stops.

`ledger follow` held a whole batch in its heap several times, and failed at a batch of 2 million rows at every start. It now downloads the batch to a temporary file, so that a response that is cut off is still retried, and prints it in pages. `FollowIT` shows it.

`tally send` ran out of heap at 40 fields, because a chunk was bounded only in rows. It is now bounded in cells too; see `RecordReaderTest.boundsTheCellsOfAChunkOfWideRecords`.

Without a locale, `FileAgent` could not build the claimed name of `köln.csv`, and never reached later files. That name now has only ASCII characters and a bounded length, and an unreadable file is skipped with a message. `SiteAgentIT` sends a file with a long name.
