# `ledger follow --cursor` could not resume after its manifest had expired

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With a small `ledger_audit_bytes`, the rows of batch 2 were retained, but the feed failed with "the requested data of batch 1 is no longer retained".

**Cause.** [An earlier fix](bug-follow-skips-after-restore.md) made the cursor compare a batch's plan time, which it read from the audit trail. That can expire before the row history.

**Fix.** `GET /v1/batches/{batch}/cut-time` answers from the audit trail or else from the row history, and the cursor reads that. The leader's `/v1/history` was not used, because a reader may reach only ledger nodes. If both have lost the cursor's last batch, the feed still fails, which is at most one batch earlier than its rows require.

**Test.** `FollowIT.resumesAtACursorWhoseManifestHasExpired`.
