# Batches waited for samples that had already matched

**Found by** `WatermarkProgressTest.waitsForSlowStartupAfterAllWorkersRestart`.

**How it showed.** With one worker still starting and frequent new job versions, nine publications waited 2 s each.

**Cause.** A worker reports matches only for its latest job version. While one batch waited for a missing sample, the workers advanced by several versions, and the matches of the versions between left their reports. Each of those batches then waited for the timeout of `SampleGate` too.

**Fix.** `SampleGate` retains each version's last matched batch until it has passed that version.

**Remaining.** `JobSampler` selects its peer without regard to liveness, so while a worker is down, a version's first batches can still wait 2 s.

**Tests.** The scenario above, and `SampleGateTest.retainsAMatchAfterItsWorkerReportsALaterVersion`.
