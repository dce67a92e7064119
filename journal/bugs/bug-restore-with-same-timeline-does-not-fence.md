# A restore did not fence a cluster of the same timeline number

- **Found by** an independent, model-run trial of the archive's fixes.
- **Symptom.** A restored cluster's store fell back to a replica from before its claim, and a second restore took the same timeline number. The first cluster showed only `archive_unavailable`, and kept accepting input and reads.
- **Cause.** `ManifestWriter` and `ClaimScanner` fenced only for a greater number.
- **Fix.** A claim also fences if the metadata log lacks the branch that it starts. For the writer, so does a restored cluster's batch whose intent the log lacks. The cluster's own claims and batches on a lagging replica do not.
- **Tests.** `regressions/second_restore_on_lagging_store_leaves_former_unfenced.py`. `regressions/lagging_store_does_not_fence_restored_cluster.py` checks the opposite case.
- **Cost.** None.
