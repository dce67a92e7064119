# Removed workers that were cut off kept acknowledging

An independent, model-run test of the manual's caveats cut two workers off from the other nodes and removed both. They acknowledged 100 more records, which were lost with their data directories.

`DrainPolicy` required only the reachable workers to know of a drain. Two unreachable ones in different domains can acknowledge with each other.

Their removal now waits, by the rule of [the first bug](bug-001-silent-worker-removed.md). `--accept-loss` must be given for each of them, and the command refuses it for a worker that answers over HTTP. A lease was not chosen, because it would stop input whenever there is no leader. The cost: two dead workers in different domains need the option too, since the leader cannot tell them from two that are cut off.

Test: `UnreportedInputTest.keepsIsolatedWorkersThatCanAcknowledge`. `MembershipTest` still checks that such workers' records are billed if they return, and now removes them with the option.
