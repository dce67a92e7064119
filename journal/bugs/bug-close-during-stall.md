# A close during a stall rejected earlier records, or stopped billing

An independent, model-run test of the engine ran `job upgrade --job-option closed_through=...` during a poison search. The 1,000 records that were planned before it were rejected as `key_finalized`.

During a job alarm, the leader applies an upgrade to every unpublished batch, unless it closes a period. Only `tally period close` said that it did.

The leader now marks each upgrade that raises a `KeyBound`. In a trial, that alone stopped billing for good: the close was planned behind the stalled batch, and the upgrade that repairs the job may not move it. `period close` had the same fault.
So a close is planned only when every earlier batch has a publication intent, which no replan can change. The leader plans no other batch while it waits. A repairing upgrade passes a waiting close, which is then refused as outdated.
The retry of a waiting command is not refused, because the refusal says that nothing was changed.

A later test found that the command waited for acknowledged records only if the option had a known name. Under another name, 100 of them were rejected. The leader now tells the command that an upgrade closes keys, and the command waits and submits it again (`regressions/renamed_bound_rejects_acknowledged_records.py`).

Giving the stalled batches the new code with their earlier bound was not chosen. A bound can come from any option, so the leader would have to invent job versions, in a new log format.

The cost: a close delays planning until the planned batches are committed, and at most for the command's `--timeout`. A close that release 0.4 has already planned behind a stalled batch still blocks the repair.

Tests: `CommandValidatorTest.marksUpgradeThatRaisesABoundAsClose`, `LeaderCommandsTest.upgradeRepairsFailedBatchWhileACloseIsRetried` and `regressions/close_behind_stalled_batch.py`.

Only `period close` marked a close in release 0.4, and it accepts only the built-in jobs, so that remainder needs a stalled batch of a built-in job. No such stall has been reproduced.
