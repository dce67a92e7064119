# A command that a restore had dropped reported success

An independent, model-run test of timelines found it. `period close` waited for its batch during an outage of the archive, and the cluster was restored. The command exited with 0, and the "final" rows changed afterwards. Upgrades, loads, reversals and dismissals did the same.

**Cause.** The commands waited for a batch number, which a restore or a fork gives to another plan unless it was published.

**Fix.** The leader answers with the batch's branch. Once the batch is visible, the client checks that the timeline has that branch, and otherwise exits with 1.

**Test.** `regressions/lost_close_reports_success.py`.

**Cost.** One more request to the leader for each command. A leader of release 0.4 names no branch, so the check is skipped.
