# A restore after a second of uptime raised no possible loss

Found by a model that wrote a strict test for [an outdated script](../outdated-regression-scripts.md#the-seven-weaker-copies).

**How it showed.** A cluster was stopped, copied with `cp -a` and started. About a second later its coordinator failed, and the workers acknowledged 100 more records. The operator exported those, restored the coordinator and the workers, and ran `resolve-fork`.
No `input_possibly_lost` was raised, so nothing held event time, and all 100 exported records were `late`. With 10 s of uptime, the alarm was raised and all were billed.

**Cause.** The log had no directory version from after that start yet. The workers detected that they were copies, but `StartVerifier` excuses that if the coordinators' log is a copy too. That is right only if the whole cluster was copied, which a fork disproves.

**Fix.** A copied worker resets its directory version to 0 when a poll shows a later resolution, and stores that no later than the new mark. The existing comparison of versions then raises the alarm.

**Rejected.** A flag in the leader would be lost with a restart after the resolution. Raising the logged versions in the resolution would miss workers that are down.

**Tests.** `ForkResolutionTest.reportsLossOfWorkersCopiedWithTheLogAfterShortUptime` and `reportsLossOfCopiedWorkersAfterPowerLossDuringTheResolution`. Without the fix, neither scenario raised the alarm, on any of four seeds.
`reportsNoLossForCopiedCoordinatorsOrALaterCopyOfAllNodes` checks for false alarms. The script that found the bug passed after the fix, and is deleted.

**Cost.** No format changes. A cluster that is moved by a copy while it is stopped at a fork needs `dismiss-loss` after the resolution, although it has lost nothing.

**Not covered.** Volume snapshots and backups from before feature level 5 [are not detected as copies](bug-restored-directories-pass-for-restart.md).
