# `resolve-fork` reported a resolved fork as unresolved in a fenced cluster

- **Found by** an independent, model-run test of the operator's tools, at commit 98b8f0a2.
- **Symptom.** In a cluster that a restore had fenced, the command waited for its whole timeout, and exited with 1. The alarm `history_unverified` then asked to start a running ledger node.
- **Cause.** The leader of a fenced cluster fences no shard, so it answers `GET /v1/history` with 503 and never counts as verified.
- **Fix.** Without that answer, the command ends once the leader has the alarm `archive_fenced` and not `history_forked`, and says that the cluster stays fenced. `history_unverified` is not raised while only the fence prevents the verification. The route still answers 503, so its other readers do not trust a fenced cluster.
- **Test.** `regressions/resolve_fork_hangs_in_fenced_cluster.py`, which failed without the fix.
- **Cost.** None. A repetition of the command in such a cluster exits with 1, and says that it is fenced and not forked.
