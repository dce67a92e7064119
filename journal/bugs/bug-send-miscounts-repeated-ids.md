# `send` counted repeated ids of a large file as new

An independent, model-run test of the clients sent a shuffled file with 20,000 repeated ids. The summary named 7,826; the totals were right.

`AcceptedIds.countDuplicates` saw a repetition only within one chunk. If a chunk starts a stream at or below an earlier chunk's last sequence, `DistinctIds` now sorts the ids, without their records, in temporary files. Other files need no sort.

`DistinctIdsTest` shows it.
