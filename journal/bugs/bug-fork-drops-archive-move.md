# `resolve-fork` dropped a move of the archive, and the cluster fenced itself

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** After a move while the ledger node was down, and the loss of the coordinator's disk, input and reads stopped with `archive_fenced`. Nothing was lost.
- **Cause.** The leader confirmed the move and claimed the former store before any log copy had the entry.
- **Fix.** Both wait until the log copy of every shard's primary has the move (`MoveCopyTracker`). A resolution that drops a move continues in the unmarked former store. The other store keeps its first claim, so a later move needs an empty one.
- **Test.** `ArchiveIdentityTest.neitherConfirmsNorMarksAMoveThatNoLogCopyHas`. Without the fix, the move was confirmed.
- **Cost.** `archive enable` does not confirm a move while a shard has no running primary.
