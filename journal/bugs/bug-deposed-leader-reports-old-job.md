# A deposed leader reported an old job version

**Found by** an independent, model-run test of the core.

**How it showed.** After a paused leader was replaced and a period closed, `job status` showed the earlier `closed_through`.

**Cause.** The routes for the job, the time and the accepted ids asked only whether their node believed that it led.

**Fix.** They answer once a quorum has confirmed the leadership.

**Cost.** One round of Raft messages per request.

**Test.** `DeposedLeaderTest` covers the confirmation. The routes' use of it has no test in the suite.
