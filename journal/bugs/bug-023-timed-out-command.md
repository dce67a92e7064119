# A command that had timed out took effect later

**Found by** an independent, model-run test of billing.

**How it showed.** `period close` timed out during a ledger outage, and `job status` showed no close. The first batch after the outage closed the period, and 19 of 30 records became adjustments.

**Cause.** The leader queued a command until a batch took it, and the status showed only planned commands.

**Fix.** A command carries its sender's deadline in plan time, and the leader drops it then unless it is already in an appended entry. `job status` lists the commands that are still queued. Dropping a command when its connection closes was rejected: a paused leader reads requests whose sender left long ago.

**Test.** `LeaderCommandsTest.dropsCommandThatAwaitsABatchPastItsDeadline`.

**Dismissals.** A model-run review found that `ledger dismiss` had no deadline: it timed out while the workers were paused, and closed its reject when they resumed. It is now sent like the other commands, with one id for all attempts. `JobClientTest.sendsItsDeadlineWithADismissal` shows it.

An independent, model-run test showed that a paused first coordinator used up that deadline. `JobClient` now asks first the coordinator that answered last (`JobClientTest.sendsACommandFirstToTheLeaderThatGaveItsDeadline`).
