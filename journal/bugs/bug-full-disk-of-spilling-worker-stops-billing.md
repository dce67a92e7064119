# One spilling worker's full disk stopped billing

An independent, model-run test of storage found it. Each attempt of a partition failed with `No space left on device` on the same worker, although two others had space.

If no heap had room, `AttemptPlacer` chose the worker with the fewest attempts, which was the one whose attempts failed.

It now ranks a worker last if the partition has failed repeatedly and most recently there, or if the attempt would spill to a disk that is short of space.

Two rows of `RecoveryPolicyTest.plansCommands` show it. Cost: after two failures, a partition may start farther from its state.
