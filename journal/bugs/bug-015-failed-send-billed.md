# A failed send was billed

An independent, model-run test of the clients found two sends that failed and were billed all the same, so that their repetition counted twice.

A send above `maxBytes` was stored frame by frame, and its small last frame fitted. Each call is now one entry. A call whose frames fit only one at a time therefore fails, as the manual always said.

A send during which the directory was deleted failed after its entry was appended, and the entry was then delivered. It now succeeds and advances the cursor. A `NoSuchFileException` in a cycle detaches the spool instead of halting the client.

`SpoolAccidentTest.storesNoFrameOfOversizedSend` and `SpoolStoreTest` show it.
