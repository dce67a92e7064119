# A restore lost a reject that was corrected or dismissed

Independent, model-run tests corrected or dismissed rejects during an archive pause, and then restored. The resent records were valid by then.
They were billed beside corrections that were [posted over HTTP](bug-resent-original-billed-beside-correction.md) (201 records for 101), beside [those of conflicts](bug-conflict-correction-billed-beside-resend.md), and despite their dismissal.

**Cause.** A correction and a dismissal both rely on the original staying a reject, but were possible for rejects that a restore would lose.

**Fix.** Both need the reject's batch to be restorable, as an invoice does. The leader refuses the dismissal. It also names the first unarchived batch in its fences and publications, and the ledger exports later rejects under their own ids.
No sender then has a correction id, whichever route it uses. `--allow-unarchived` overrides both, and says what a restore may do.

**Not built.** The restored cluster could reject each correction whose accepted original has no stored reject. The leader would have to hold blocks until the ledger has answered for them, and could still not know a lost dismissal.

**Test.** `regressions/archive_pause_defers_dismissals_and_corrections.py`, in which the dismissal succeeded and the export had correction ids without the fix.
The two scripts with a restore, adapted so that their corrections may be left out, billed 201 records for 101 and 200 bytes for 100 without the fix, and the expected totals with it. They are `posted_correction_is_billed_beside_resend.py` and `conflict_correction_is_billed_beside_resend.py` in `regressions/`.
`restore_loses_dismissals_of_archive_pause.py` restores after the dismissals. A second reader had found its first replacement weaker, because that restored nothing.

**Cost.** Rejects of a pause stay open until it ends. After a gap or `archive enable`, all rejects wait for the next backup, and a new leader may withhold ids until it has read the archive's position.
An export reads the shards' progress twice. Three messages have a new field at feature level 5; at level 4, only the dismissal is refused.

**The fix refused too much.** An independent, model-run trial could not dismiss an archived reject during a pause, because the command's filter reached the visible batch.
It now ends at the batch of the last matching reject. The trial's script failed without that, and both regressions of dismissals now have such a reject.

**`tally send` missed the corrections of lost conflicts.** Their ids are hashes of the record, so the leader cannot find their originals. After a restore from an earlier copy, it billed 3,200 bytes for 3,100.
In a restored or forked cluster, it now sends such a row of an export only if the ledger stores its reject, which costs one scan of the stored rejects. `regressions/conflict_correction_is_billed_beside_resend_after_restore_of_copy.py` failed without that.
A row of `export-records` does not name its reject, so it is still not checked.

**Open.** A restore from an earlier copy of the archive loses archived rejects too, so their corrections can still be billed twice unless `tally send` checks them (`known-bugs/correction_is_billed_beside_resend_after_restore_of_copy.py`).
