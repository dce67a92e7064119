# After `restore --from-copy`, a second restore advised the abandoned store

- **Found by** an independent, model-run test of the operator's tools, at commit 98b8f0a2.
- **Symptom.** A cluster that was restored from a copy published, and was lost before its first backup. A restore from its store was refused as a copy, with the advice to restore from the original. That gave a total of 100 instead of 105.
- **Cause.** The restore compared its URL only with that of the latest backup.
- **Fix.** The first batch after a restore's claim has the metadata entry with that restore's URL, so the restore takes the latest URL from the manifests too. If no batch follows the claim, the URL is unknown. The refusal then refers to that cluster's `cluster.conf`.
- **Rejected.** Accepting any URL once a claim follows the backup. A copy that was taken after the claim would pass, and its restore would not fence the running cluster.
- **What remains.** A restore from the abandoned original is accepted, and lacks the batches in the copy: `known-bugs/restore_accepts_original_after_restore_of_copy.py`. That restore reads only the original, which `--from-copy` never writes. A move marker there would help only if the original is reachable during the first restore, and the option is meant for one that is not. No code was tried. The general case needs a record outside both stores.
- **Test.** `regressions/second_restore_advises_abandoned_store.py`. Without the fix, the total was 100.
- **Cost.** None.
