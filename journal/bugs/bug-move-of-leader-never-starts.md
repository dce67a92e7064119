# `move-coordinator` never started the move of the leader

- **Found by** an independent, model-run test of histories. On separate machines, the command printed nothing for a coordinator that was leading.
- **Cause.** The edited `cluster.conf` lacks the leader's present address, so the command reached only followers.
- **Fix.** A follower that is asked to prepare its leader's move to another HTTP address starts an election. Naming the leader's address in the answer would have helped only this command, while an election lets every command with the edited file find a leader.
- **Test.** `LedgerMembershipTest.preparesMoveOfTheLeaderThroughItsFollowers`, which got only pending results without the fix.
- **Cost.** The election, which stopping that coordinator would cause anyway, comes earlier.
