# `blocks_missing` was raised while billing ran

An independent, model-run test of the operator's tools found it. After a restore of the coordinator and the workers beside an intact ledger, the alarm advised another restore although every record was billed.

**Cause.** The leader raised it for any unreleased batch, but workers that load their state from the ledger need no published batch's blocks.

**Fix.** For a batch that every shard has published, the alarm is `lineage_missing`, unless publication has stalled for 10 s.

**Tests.** The row "published block on no worker" of `RepairPolicyTest`, and `regressions/blocks_missing_while_billing_runs.py`.
