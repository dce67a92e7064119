# Reads showed older totals after a restore

The manual admitted one case, and an independent, model-run test of the cluster found the other. With coordinators and ledger restored, reads showed the restored
batch once all workers had been down for 30 s, or at once if one worker was restored too.

The leader fenced a started shard after any one worker's report, or after a timeout. `StartVerifier` has no timeout. It requires agreeing reports from the workers
of all failure domains but one, or from one worker that has run since an earlier verification.

After a start of all workers with two domains incomplete, reads and publication now wait, under the alarm `history_unverified`. A restore of everything but one
domain that is down still shows only when that domain returns; waiting for it would make a single failure stop every start.

`ForkTest.answersNoReadWhileAllWorkersStayDown` and `answersNoReadWhileOnlyOneRestoredWorkerRuns` fail without the fix.
