# A start with one empty ledger disk destroyed the copy's row history

Found by an independent, model-run test of the ledger. After such a start, `ledger follow --from-batch 1` failed, although the other node had had every row.

A copy takes over nothing in its first 5 s, but the empty holder was rebuilt at once, and the copy was then seeded from it.

The rebuild now waits while a copy is current, or may be once it has started. That can delay a rebuild by up to 10 s. A copy that starts more than 5 s after the leader still loses its history.

`LedgerFailoverTest.copyKeepsItsRowHistoryWhenBothStartAndTheHolderIsEmpty` shows it.
