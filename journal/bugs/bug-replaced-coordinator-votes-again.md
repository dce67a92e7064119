# A replaced coordinator voted again

- **Found by** an independent, model-run test of the operator's tools. A process that had been cut off and replaced took its address back, and elected a lagging follower. The cluster stopped at a fork.
- **Cause.** The restart gate applies only to a process that starts, and peers knew a coordinator only by name and address.
- **Fix.** `PeerProcessTracker` ignores a peer's earlier processes once a starting one has answered a probe that was sent after they were seen. A delayed message therefore replaces nothing.
  Logging the processes was rejected: the lagging follower is the member that may lack that entry.
- **Tests.** `RaftMetadataLogTest.ignoresAProcessThatReturnsAfterItsReplacement`, in which the survivor adopted the old process's term without the fix, and `PeerProcessTrackerTest`.
- **Cost.** One more probe from each peer at a start. If the replacement is given up and the old process is kept, it must be restarted. No format changes.
- **After a peer's restart.** A coordinator that had restarted since the replacement admitted the old process, which ended at a fork. From level 5, it [learns the replaced nonces](bug-witness-refuses-after-missed-restart.md) from the leader's first ping.
  The same test covers that, and failed without it.
- **What remains.** The nonces are only in memory. At level 4 the fault stays (`known-bugs/replaced_coordinator_returns_to_restarted_peer.py`, which passed once with `finalize-upgrade` added). By reading, the old process is also admitted after all coordinators have been down at once, or by a restarted one that no leader has reached.
