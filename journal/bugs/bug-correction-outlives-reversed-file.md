# A corrected reject stayed billed after its file was replaced or reversed

- **Found by** independent, model-run tests of credits and of the operator's procedures.
- **Symptom.** A replaced file billed 2,002 bytes for 1,002, whether the reject was corrected before or after the replacement.
- **Cause.** Both commands collected only the file's own ids, and a correction has a derived one.
- **Fix.** `FileIds` follows the derived ids for as long as the cluster has accepted any, reverses those too, and closes the corrections of the rows that are not billed.
  A dismissal would not do, because an earlier export can still be sent. The values of every billed own id are now compared, also of a reversed one, so a file whose conflicting row was billed with `--bill-anyway` is refused instead of reported as reversed.
- **Tests.** `CorrectionIdsTest`, `regressions/replace_keeps_corrected_reject.py`, `regressions/reversed_file_keeps_its_correction.py`.
- **Cost.** Reversing a file with unbilled rows takes one more update of the registry. Later corrections are rejected from feature level 5.

## The first fix took every unbilled id for a reject of the file

- **Found by** an independent, model-run test of that fix.
- **Symptom.** Reversing a file that reused an id credited the correction of the id's first record. A file with a filtered row in each of 120,000 streams filled the source registry with closed ids, and was not credited.
- **Fix.** For the ids that a file states itself, `FileRejects` compares the ledger's stored rejects with the file's rows. Only the corrections of equal ones are reversed and closed, and at most 4,096 runs are closed.
- **Tests.** `regressions/reversal_credits_correction_of_other_record.py`, `regressions/reversal_of_filtered_file_fills_registry.py`, `regressions/reversal_limits_closed_ids.py`.
- **Cost.** One scan of the stored rejects. A correction whose reject is deleted must be reversed by its id. Above the limit, the file must be reversed in parts. Closed ids are still never deleted.

## A conflict that was billed with `--bill-anyway` stayed billed

- **Found by** a model's reading of these fixes, and then reproduced.
- **Symptom.** If the id's first record was a reject, the reversal left the conflict billed and exited with 0. If it was billed, the reversal was refused.
- **Fix.** `FileRejects` takes the correction id of each stored conflict or unverified duplicate that has the file's values. If the cluster has accepted it, it is reversed, and a conflict's own id is left alone.
  Under an assigned id or that of a correction, every such conflict is the file's, so `send --replace` reverses it too. An independent, model-run test of billing found that case.
- **Tests.** `regressions/reversed_file_keeps_billed_conflict.py` left 7,112 bytes for 7,000, and `regressions/replacement_keeps_billed_conflict.py` 2,001 for 1,001.
- **Cost.** One scan of the stored rejects, also for a file without ids.
- **Not covered.** Only the first of a file's rows with one id is compared, and a conflict that the ledger has deleted is not found.

## A wrong `--source-name` credited another file's corrections

The same test reversed a file under the name of another, all of whose rows were corrected rejects. Only billed rows were compared, so 11,000 bytes were credited.
The stored rejects of assigned ids are now compared too (`regressions/reversal_credits_corrections_of_other_name.py`).

## Closed ids are never deleted

An export of rejects can be sent at any later time, so no entry can be deleted safely, and their number must be limited. Above 4,096 runs, a reversal first left the corrections of dismissed rejects billable, as its own refusal advised.
It now counts those rejects too, and its refusal says to reverse the file in parts. In `regressions/reversal_limits_closed_ids.py`, the second reversal was not refused without that.
Closing whole correction streams would also reject the corrections of other records, and storing every run filled the registry, as above.

## A dismissed reject that the ledger had deleted was not closed

- **Found by** an independent, model-run trial. After the reversal, an earlier export of those rejects billed 50 bytes for 0.
- **Cause.** Under the ids that a file states, only runs with a stored reject were closed.
- **Fix.** Runs with an accepted, unbilled id and no stored reject are closed too, if there are at most 256.
- **Test.** `regressions/deleted_dismissed_reject_of_reversed_file_is_billed.py`, which failed without the fix.
- **Cost.** Filtered rows look the same, so their file's reversal takes up to about 120 KB of the registry. If the deleted reject was another record's, its later correction is rejected as `file_reversed`.

## Above 256 runs, deleted rejects were still not closed

- **Symptom.** With a deleted reject in each of 300 streams, an earlier export billed 300 bytes for 0.
- **Cause.** A refusal would have stopped the reversal of ordinary filtered files, and a higher limit would have let them fill the registry.
- **Fix.** The audit trail counts each site's rejects since the first batch. Only a site whose count exceeds its stored rejects can have a deleted one. The runs of such sites are closed up to 4,096, and above that the reversal is refused before it changes anything. `--ignore-deleted-rejects` overrides that.
- **Tests.** `regressions/deleted_rejects_in_many_runs_outlive_reversal.py`, which failed without the fix, and `regressions/reversal_limits_closed_ids_of_deleted_rejects.py` for the refusal.
- **Cost.** One read of `/v1/audit/sites`. In such sites, a file's filtered rows count too: they take up to 2 MB of the registry, and a file with more runs needs the option or a split.

## One deleted reject let the reversals of filtered files fill the registry

- **Found by** an independent, model-run trial of the previous fix.
- **Symptom.** A file with 120,000 filtered runs was refused, because its site had one earlier, deleted reject. Split as advised, part 27 of 30 filled the registry. The file stayed partly reversed, and `send --assign-ids` was refused.
- **Cause.** The reject counts were compared since the cluster's first batch.
- **Fix.** They are also compared since the first batch that may have one of the file's ids. The refusal names the cost of a split.
- **Tests.** `regressions/one_deleted_reject_lets_reversals_fill_registry.py`, which failed without the fix. `regressions/earlier_rejects_hide_no_deleted_rejects.py` shows that the deleted rejects of the file still count.
- **Cost.** Two more reads of the audit trail, if a site has a deleted reject.
- **Open** (`known-bugs/later_deleted_reject_lets_reversals_fill_registry.py`) if the deleted reject is later than that batch, or the ledger no longer retains the batch. The archive gives only the first batch of a Parquet file.
  Nothing that the reversal reads tells a filtered id from one with a deleted reject. The previous fix stays, because the old bug billed wrongly, whereas this one is a refusal that a larger heap or `--ignore-deleted-rejects` avoids.
