# A coordinator's restart beside a dead one left no leader

- **Found by** an independent, model-run test of the operator's tools. One of three coordinators was down, and another was stopped and started on its intact directory. Billing stopped until `tally cluster resume`.
- **Cause.** A started coordinator cannot tell whether its disk is old, so `RestartGate` waited for both others.
- **Fix.** At SIGTERM, a coordinator leaves Raft, and sends its term and last entry to one peer. That peer's `FinalStateWitness` passes them to the direct successor, whose gate uses them as its term and floor. They are exactly what an old disk can have forgotten.
  The witness withholds them once it has seen another process of that name, or if its log may have a barrier that such a process used.
- **Tests.** `FinalStateTest` restarts on a current, an old and an empty disk. Without the fix, its members did not rejoin; without the witness's two conditions, its two `ignores...` tests failed. `RandomFaultsTest.keepsEveryCommittedEntryThroughOrderlyStops` passed 300 seeds, and CI runs 50.
- **Cost.** A follower exits one sync and 50 ms later, and so does a leader with one current follower. The messages need feature level 5.
- **Limit.** The witness cannot know of a `resume --without` that names itself. If the resumed coordinator then returns to an old disk while the third is down, only the comparison with the workers and the ledger finds the lost entries. All that must happen within the 2 minutes for which a final state is valid.

## Open: after a crash or a power loss

`known-bugs/power_loss_needs_every_coordinator.py` shows it. Let B restart while C is down. These two cases give A and B the same disks and messages:

1. B's disk is current.
2. B and C committed entries while A was cut off, and B then returned to an earlier image.

A rule that elects a leader in the first case loses committed entries in the second. The ledger's log copies do not separate the cases: they lag the commit, and those that have the entries may be in B's or C's failure domain.
With one data centre for each coordinator, the totals would then go backward. So the operator must assert the first case, with `tally cluster resume`.
