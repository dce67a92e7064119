# Exported records were billed without an appended field

- **Found by** an independent, model-run test of the archive: a charge of 1,015 instead of 1,515 after a restore.
- **Causes.** `export-records` took its schema only from a metadata log, and skipped the blocks' further columns. And `send` ignored a column of the export whose upgrade the restore had omitted.
- **Fix.** The export uses the widest schema that a log, worker or ledger node has stored, and refuses a block with more columns.
  If the schema has appended fields, `records.csv` gets the column `tallystream_strict`, with which a reader refuses unknown fields.
- **Tests.** `BlockExporterTest`, `RecordReaderTest`, `regressions/export_without_log_drops_appended_field.py` and `regressions/restore_drops_appended_field.py`.
- **Cost.** One empty column, which release 0.4.0 ignores. An export that 0.4.0 wrote lacks it, and so do the resends of HTTP senders: their unknown fields are still ignored.
