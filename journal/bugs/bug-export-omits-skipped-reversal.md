# `export-records` left out a billed record whose reversal was skipped

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** After a reversal that would have overflowed, `--after-batch` excluded the record as `reversed`, and the new cluster's total differed.
- **Cause.** The metadata log has the ids of planned reversals. Only the workers know which ones applied.
- **Fix.** The exporter compares the planned reversals after the printed batch with the applied ones in the audit trails. A skipped one neither excludes its record nor appears in `abandoned-reversals.csv`.
- **What remains.** A reversal counts as applied if its batch has plan version 4, which records no outcome, or if some shard's trail lacks that batch. The record is then in `excluded-records.csv`. `known-bugs/export_omits_reversal_of_unknown_outcome.py` shows both. The loss of the ledger node alone did not cause it, because the coordinator has a copy of the trail.
- **Test.** `regressions/export_omits_record_of_skipped_reversal.py`. Without the fix, the totals differed.
- **Cost.** None.
- **Why it stays open.** Whether a reversal applied depends on its key's total at that batch, which neither the metadata log nor the blocks have. An exact answer needs a replay of the job from a checkpoint, which was not built.
  A refusal would stop every export after an ordinary reversal at level 4, and exporting those records would bill the far more common applied reversals again.
