# An appended field stopped the PostgreSQL ledger

Found by an independent, model-run test of the connectors. One idle reader stopped billing and all reads after a job upgrade. A dump from before the upgrade made the ledger rebuild itself for ever.

**Causes.** Adding a column locked every view and table. A restore that could not drop `reject_chunks` put back the checksum trigger without the added column, which the shard replaced only when a column was missing.

**Fix.** The shard locks only `rejects` and `reject_chunks`, and logs whom it waits for. It replaces the trigger function whenever its source lacks a column.

**Tests.** `SqlViewsTest`, `regressions/old_dump_breaks_reject_checksums.py`.

## Readers of `rejects` and `changes`

These still blocked `ALTER TABLE`, and with it billing. A lock timeout alone would let overlapping queries postpone the upgrade for ever.

**Fix.** At feature level 5, `SchemaUpdater` adds spare columns for 16 fields in advance, and replaces the view `rejects` afterwards. It waits 200 ms for each lock, and retries every 3 s. An appended field then only replaces a function.

**Test.** `SqlViewsTest.addsInputFieldsBesideAnOpenReadOfTheRejectChunks`. Without the fix, the shard opened only when the server had ended the reader's session.

**Cost.** While a reader holds the lock, each retry delays writes by up to 200 ms.

**Open.** The upgrade still waits at level 4, for more than 16 fields, and if readers have held the table ever since the finalization.
`known-bugs/appended_fields_wait_for_sql_reader.py` shows it with 17 fields. The spare columns were the only attempt.
