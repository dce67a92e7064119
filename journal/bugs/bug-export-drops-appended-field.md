# Exported records were billed without an appended field

- **Found by** an independent, model-run test of the archive: a charge of 1,015 instead of 1,515 after a restore.
- **Causes.** `export-records` took its schema only from a metadata log, and skipped the blocks' further columns. And `send` ignored a column of the export whose upgrade the restore had omitted.
- **Fix.** The export uses the widest schema that a log, worker or ledger node has stored, and refuses a block with more columns.
  If the schema has appended fields, `records.csv` gets the column `tallystream_strict`, with which a reader refuses unknown fields.
- **Tests.** `BlockExporterTest`, `RecordReaderTest`, `regressions/export_without_log_drops_appended_field.py` and `regressions/restore_drops_appended_field.py`.
- **Cost.** One empty column, which release 0.4.0 ignores. An export that 0.4.0 wrote lacks it.

## Resends

HTTP resends and ordinary files have no such column, so they still lost the field. An upgrade during a pause or an outage leaves no trace in the archive, so every restore must assume one.
At level 5, a restored cluster now defers HTTP requests with an unknown field, and `send` refuses such files, until `dismiss-loss`. Its option `--schema-only` ends only that, so that senders with extra columns can resend while the windows are held.

`regressions/resend_drops_field_of_lost_upgrade.py` billed 40 for 50 without the fix. The cost is one more command after a restore, if any input has columns that the job ignores.
