# A failed rehearsal advised to stop or fence production

- **Found by** an independent, model-run test of the operator's tools, at commit 98b8f0a2.
- **Symptom.** If two backups finished during a rehearsal's copy, it said "Stop that cluster, or fence it before the copy with --fence-first". `--rehearse` excludes that option, and a restore without `--rehearse` fences production for good.
- **Cause.** A restore and a rehearsal shared one message.
- **Fix.** A rehearsal says that it has changed nothing, and advises a repetition, a snapshot of the store or a longer `backup_interval_millis`. It still fails in that case: it only reads the store, so it cannot make the leader keep its backup.
- **Test.** `regressions/rehearsal_advises_fencing_production.py`, which failed without the fix.
- **Cost.** None.
