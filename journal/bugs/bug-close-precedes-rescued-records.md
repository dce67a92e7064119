# A close that was repeated after a restore made the rescued records unbillable

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** In the manual's order, the lost close was repeated before the rescued records were sent. All became `key_finalized` rejects, and every command exited with 0.
- **Cause.** Windows and expiry waited for `dismiss-loss`, but a close did not.
- **Fix.** The leader refuses `period close` and every upgrade that raises a bound of `closeBy` during `input_possibly_lost`, whether a restore or lost disks raised it. The manual repeats closes after the dismissal.
- **Test.** `regressions/repeated_close_after_restore_rejects_rescued_records.py`. Without the fix, the total was 1000 instead of 2000.
- **Cost.** No close until `dismiss-loss`. A lost upgrade that both appended a field and closed keys must be repeated as two.
