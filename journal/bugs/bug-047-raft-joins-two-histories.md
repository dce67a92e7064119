# Raft joined two histories

Independent, model-run tests with recorded histories and of the operator's tools found three cases. Putting the true directories back one at a time truncated each
of them. A coordinator that had missed `resolve-fork` won an election and removed the resolution. Another applied abandoned entries and stopped the cluster.

Terms and indexes order the logs of one history only, and a restored log uses them again.

Every Raft message now carries a nonce of its sender's start, and a probe carries the sender's last committed entry as a branch and a count. `HistoryGuard` drops
a peer's appends, pings and vote requests until that start of the peer has confirmed the entry, and a peer without it does not raise the restart gate's floor.
The leader sees the probes, so an excluded coordinator raises `history_forked`. A coordinator renames its log and rejoins empty once a leader or a majority reports
a later resolution. One peer's report is not enough: a single stale directory could otherwise empty all the others.

The committed entry needs no new file. `StoredHistory` derives it from the log, since a new branch and a publish intent each prove earlier entries committed.
So it also works on directories of earlier releases.

The cost is one probe per peer after each start and each new leader, and a second parse of each entry on the main loop. A coordinator that runs on the abandoned
log during the resolution exits, and rejoins at its next start.

Three scenarios of `ForkResolutionTest` fail without the fix, among them `keepsTheTrueLogWhenItIsPutBackOneCoordinatorAtATime`.
