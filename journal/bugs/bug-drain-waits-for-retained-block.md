# A worker's removal waited for a retained block that no worker fetched

- **Found by** the simulator, with seed 30, after a change of the client had shifted its timing. The removal had not ended after 120 s.
- **Cause.** The targets reported spare capacity in each repair round, so the copy command did not let them evict older blocks. When it arrived, they declined it; by the trace, the same poll's releases had used up that capacity.
- **Fix.** A copy from a draining worker may always evict older blocks.
- **Test.** `LeaderOperationsTest.removesWorkerWhileTargetsUseUpTheirReportedRetentionCapacity`. Without the fix, the removal did not end in either case: with the draining worker as the only source, or as one of two.
- **Cost.** During a drain, a target may delete its oldest retained blocks a little earlier.
