# Billed records and reversals

A dispute needs each record's outcome and key, and a manifest has neither. No option below was timed.

| Question | Options | Choice |
|---|---|---|
| A record's outcome | Archive the rejected ids; or replay the job | Replay. The key depends on lookup tables, whose loads depend on the state. The export therefore holds the whole state. |
| Orphans of a killed export | A manifest of files; or names that exclude overlaps | A file is named by the batch after its predecessor, and created only if absent, so listing the directory is correct. |
| The form of a reversal | A frame in a block; or a control command | A command with the billed key and amounts. No site can send one, the block format stays, and workers need no earlier tables. The planner marks repeated ids. |

The simulator's model took any negative sum for an overflow, so it rejected a record that followed a credit in one adjustment row, in 4 of 12 seeds.
Stale rows and the encoding of negative values were wrong guesses. The model now detects an overflow by a decrease of the sum.

A review found three faults. After an upgrade that appended a field, the command built its rows from version 0 of the job and was refused; with the current fields,
it then encoded the appended ones in their own format, which the leader could not decode (`regressions/reversals_apply_once.py`). A record that an earlier version had billed as
several rows would have been credited in part, and is now refused.
