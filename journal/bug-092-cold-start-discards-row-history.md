# A start with one empty ledger disk destroyed the copy's row history

Found by an independent, model-run test of the ledger. After such a start, `ledger follow --from-batch 1` failed, although the other node had had every row.

A copy takes over nothing in its first 5 s, but the empty holder was rebuilt at once, and the copy was then seeded from it.

The rebuild now waits while a copy is current, or may be once it has started. That can delay a rebuild by up to 10 s.

A copy that started later was still seeded, because the rebuilt holder stored no digest of its seed's batch. The first commit after a seed now holds the seed's hash, and a rebuilt holder hands the shard
to a copy that was not seeded. A failover prefers such a copy too. The past rows answer 410 until then, and again once the first node takes over after 11 minutes, as after any seed.
The history is still lost if the copy lacks batches from before the seed, if the holder restarts before its first commit, or if the leader changes before the handover.

`LedgerFailoverTest.copyKeepsItsRowHistoryWhenBothStartAndTheHolderIsEmpty` and `lateCopyServesItsRowHistoryAfterRebuildOfHolder` show it.
