# Ranges of final keys rejected open ones

Found by an independent, model-run test of users' jobs. A job keyed by `IMSI/YYYY-MM` rejected 19,992 of 20,000 records of an open month as `key_finalized` after its second monthly close. Another, with a period in the middle of its key, stopped at `state_memory_full`. Neither happened in 0.2.0.

**Cause.** Both came from the second of two attempts to remember the final keys beyond the [limit of the tombstones](bug-tombstones-reject-new-keys.md) by each field's minimum and maximum.

| Attempt | How it failed |
|---|---|
| Apply the ranges while the predicate no longer matches a boundary key | It rejected 16,975 of 60,000 open keys between scattered final ones, and let a reopened inner key restart. |
| Apply them under every later version if 512 made-up keys in them are final, and otherwise list the keys | Strings made from final keys all ended in a closed month, so the range covered every future month. Where the sample had an open key, the list grew for ever. |

**Fix.** The ranges, the sample and the list are gone. A tombstone covers only keys that equal a final key in every field that the predicate read, so that predicate matches all of them. At the limit, the older half of the largest table is now dropped. Keeping the oldest instead would leave a job with short periods unprotected once it had filled them, and a lower threshold or a clock jump reopens the latest periods first.

**Still open.** A key without a tombstone restarts once the predicate no longer matches it, as in 0.2.0: the former script `reopened_key_restarts.py` and four expected failures in `FinalTotalsTest`, each with a lower bound on the keys that stay final. On real processes, lowering a threshold from 60,000 to 50,000 sessions let 926 of 1,000 sampled ones restart. The second attempt had passed its tests of those cases. No summary of the keys can fix this: a predicate can select any subset of n keys, and telling those apart takes n bits. Two designs that use other information were weighed, and neither was built:

| Design | Why not |
|---|---|
| Test a new key with each earlier version's predicate, at the last batch times of that version | Every such JAR and pipeline must stay loaded, so memory and the cost of a new key grow with each close. No upgrade could replace a predicate that hangs. After a close with a mistyped year, that year's keys would stay rejected. |
| Refuse an upgrade whose predicate does not match a final row of the ledger | Every close would scan the ledger, and billing would have to stop meanwhile if the predicate reads a time. An upgrade that ends a stall would need every shard. It does not cover a clock jump. |

**Tests.** `FinalTotalsTest.secondCloseRejectsNoKeyOfAnOpenPeriod` and `predicateReceivesOnlyTheKeysOfRecords` failed before the fix. `tombstonesOfUniqueKeysAreBounded` and `latestPeriodsStayFinalAfterTheTombstonesHaveReachedTheirLimit` show the limit.

A model-run review then found that unique keys could use up a batch's budget before a period's tombstone was written. Each set of read fields now has its own budget. `uniqueKeysLeaveRoomForThePeriodTombstoneOfTheSameBatch` failed before that.
