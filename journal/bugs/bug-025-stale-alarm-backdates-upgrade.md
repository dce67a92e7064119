# An alarm about a published batch backdated an upgrade

**Found by** an independent, model-run test of the cluster, from a review's lead.

**How it showed.** 1,000 units that were planned at rate 1 were charged at rate 5, because the upgrade came within 30 s of an unrelated `job_error`.

**Cause.** Any job alarm made an upgrade replace all unpublished plans.

**Fix.** Workers and shards report the batch of a failure or conflict, and the leader replans only if the job has failed in the next batch to publish.

**Test.** `LeaderCommandsTest.keepsPlannedBatchIfJobErrorIsAboutPublishedOne`.
