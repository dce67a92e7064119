# After a restore, the resend time was too late, or a resent record found its key expired

Independent, model-run tests of clocks, of the archive and of the operator's tools found one case each.

| Trigger | Cause | Fix |
|---|---|---|
| The coordinators' clocks were ahead. | The alarm named the last batch's earliest arrival time, which ignores the workers' clocks. | From feature level 5, each plan has `resend_time_millis`: the earlier of that time and the workers' median clock, less the planning delay. |
| The first batch was planned during a partition. | An unknown planning delay counted as 0. | The resend time then stays that of the previous batch. Before the first, it is the cluster's first start. |
| The leader logged idle time after a batch that was never archived. | The restore omitted the batch, but advanced the expiry clock. | It omits that idle time too. |

Lowering the arrival time itself was not chosen: a worker's clock would then decide which records are too old. The cost is 8 bytes per plan.

Tests: `BatchTimeRulesTest`, `regressions/restore_names_late_resend_time.py` and `regressions/restore_expires_keys_of_omitted_batch.py`.
