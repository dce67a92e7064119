# A close that overlapped `send --replace` left an open period with neither file

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** January was closed while the replacement ran its checks. February's row was reversed, January's was refused, and the new file was never sent.
- **Cause.** The checks used the job version of the command's start, and the registry update had no condition on it. The leader tested a close for unfinished replacements only at its submission.
- **Fix.** The update that starts a replacement has the condition `expected_job_version`; if it fails, the command repeats its checks. The metadata state machine refuses a close while a replacement is unfinished, so the log's order decides.
- **What remains.** Feature level 4 has neither the condition nor unfinished replacements. The command there compares the version just before its first reversal, so a close during the reversals still has this effect. In `known-bugs/close_interrupts_replacement_at_level_4.py`, February's total becomes 0, and a repetition is refused. A close that follows the last reversal of its period only makes that period's new rows rejects.
- **Tests.** `MetadataTest.refusesCloseThatFollowsTheStartOfAReplacement` and `refusesReplacementThatWasCheckedBeforeAClose`. Without the fix, both commands were applied.
- **Cost.** One field at level 5. Any job upgrade during the checks repeats them.
- **Attempt for level 4.** The command stored its unfinished replacement before the first reversal, and the leader refused a close before logging it, so replicas of 0.4.0 stayed equal. The script then passed, but `regressions/level_4_procedures.py` failed, because the key is an [addition at level 4](bug-additions-at-level-4.md).
  Without stored state, a leader cannot know that more reversals will follow. Sending the new file despite the close would repair only the open periods.
