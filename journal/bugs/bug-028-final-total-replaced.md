# A final total was replaced after its key had left

Found by independent, model-run tests of users' jobs. A final total of 100 became 5 after an upgrade narrowed `finalizeWhen`, or after a backward clock jump lowered a time that the predicate read. After `time accept`, a closed window's count of 100 became 1.

Nothing remembered that a key had been final. The predicate or the watermark was evaluated anew, and both can weaken.

Keeping every final key would end the documented way to bound memory. Instead a partition keeps a tombstone with only the key fields that the predicate read, so one covers a whole period. Tombstones are rows of internal lookup tables, which checkpoints and the changelog already carry.

Closing windows by the highest watermark ever would reject every record for a year after a jump of a year. Instead a partition keeps about eight ranges that cover the windows whose rows have left it, and the others open again.

The cost: a predicate that reads a field with many values leaves as many tombstones, and past their limit [the bug is open](bug-final-key-ranges-reject-open-keys.md). A period cannot be reopened, and its new keys are rejected in the partitions that have its tombstone. Keys and windows that left before plan version 3 are not remembered.

`FinalTotalsTest` and `ClosedWindowsTest` show it.
