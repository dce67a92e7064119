# A restore from a store that had lost manifests did not fence the former cluster

- **Found by** an independent, model-run trial of the archive's fixes, at commit e51fb7c7. Commit f7f4d5c2 has it too.
- **Symptom.** The store lost its last two manifests with their receipts, and was restored while the former cluster ran. That cluster showed only `archive_unavailable`, acknowledged input, and published after `archive pause`.
- **Cause.** The restore's claim has a lower index than the former leader's position, and `ManifestWriter` and `ClaimScanner` looked for a claim only at the next index.
- **Fix.** If the manifest at the position is missing or different, both read the store's last manifest up to that index. A later timeline there fences the cluster.
- **What remains.** If the store has also lost the claim that started the former cluster's own timeline, the restore reuses that number; [a later fix](bug-restore-with-same-timeline-does-not-fence.md) covers that.
- **Tests.** Two cases of `ArchiveFenceTest`, which timed out without the fix, and `regressions/restore_on_lagging_store_leaves_former_unfenced.py`.
- **Cost.** Two listings and two reads for each retry while the last manifest is missing, and for each probe of a leader that has not reached the ledger.
