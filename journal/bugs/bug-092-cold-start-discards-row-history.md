# A start with one empty ledger disk destroyed the copy's row history

Found by an independent, model-run test of the ledger. After such a start, `ledger follow --from-batch 1` failed, although the other node had had every row.

A copy takes over nothing in its first 5 s, but the empty holder was rebuilt at once, and the copy was then seeded from it.

The rebuild now waits while a copy is current, or may be once it has started. That can delay a rebuild by up to 10 s.

A copy that started later was still seeded, because the rebuilt holder stored no digest of its seed's batch. Each commit now holds its predecessor's hash, in 10 bytes, and a rebuilt holder hands the shard
to a copy that was not seeded. A failover prefers such a copy too. The past rows answer 410 until then, and again once the first node takes over after 11 minutes, as after any seed.

At first, only the commit after a seed had that hash, and only the leader knew of the rebuild. The simulator answered 410 if the holder restarted before its first commit, or the leader changed before the handover. A replica now stores the view in which it was last rebuilt or seeded, and reports it.

**Still open:** a copy that lacks released batches is seeded, and deletes its history (the former script `lagging_copy_loses_row_history.py`). The rows of those batches were only on the lost disk, so a follower must start again from the totals in any case. A build whose seed kept the history still failed the script, and served the old rows only once the rebuilt holder was stopped.
It was undone. The stored index numbers its history backward from the published batch, so a gap needs a new format; by reading, it would otherwise give old rows a later batch's number.

`LedgerFailoverTest.copyKeepsItsRowHistoryWhenBothStartAndTheHolderIsEmpty` and the four `lateCopyServesItsRowHistory*` tests show it.
