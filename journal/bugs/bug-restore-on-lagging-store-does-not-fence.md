# A restore from a store that has lost manifests does not fence the former cluster

**Open.**

- **Found by** an independent, model-run trial of the archive's fixes, at commit e51fb7c7. Commit f7f4d5c2 has it too.
- **Symptom.** The store lost its last two manifests with their receipts, and was restored while the former cluster ran. That cluster showed only `archive_unavailable`, acknowledged input, and published after `archive pause`.
- **Cause.** The restore's claim has a lower index than the former leader's position, and `ManifestWriter` looks for a claim only at the next index.
- **Possible fix, not yet attempted.** If `checkPosition` fails, look for a claim of a later timeline at lower indexes.
- **Workaround.** Stop the former cluster before the restore.
- **Test.** `known-bugs/restore_on_lagging_store_leaves_former_unfenced.py` is expected to fail.
