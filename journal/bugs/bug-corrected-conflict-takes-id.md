# A corrected conflict took its original's id after a restore

An independent, model-run test of the operator's tools billed a `sequence_conflict` with `--bill-anyway`, and restored the coordinator and the ledger. After the resolution, the conflict was billed beside its correction, and the original was a reject.

Only an audit trail told the export which of two records was the conflict. The id of its correction is a hash of its values, and the workers store that. The export now uses it, and defers or discards the conflict's block.
A corrected duplicate that equals its original keeps the id.

`BlockExporterTest.identifiesConflictByItsCorrectionWithoutAnAuditTrail` fails without the fix. Without an audit trail or a correction, nothing stored says which record came first.
