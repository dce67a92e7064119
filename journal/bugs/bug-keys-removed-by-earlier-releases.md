# What earlier releases left behind

Found by a model-run reproduction of the manual's known limits. Both bugs are open; `EarlierPlanVersionsTest` has them as expected failures.

**A key without a trace.** On a cluster upgraded from 0.1.0, the count of a key that `expireAfter` had removed was 1 instead of 2. The manual of 0.1.0 specified that restart. A final key that left before 0.3.0 restarts in the same way once `finalizeWhen` no longer matches it, which only the unit test has shown.

Those releases deleted the row from the partition, which is then equal to one that never had the key. Only the ledger has its output fields. So a fix is possible only through the ledger, or for final keys through the old code. These options were weighed, and none was built:

| Option | Why not |
|---|---|
| Copy the ledger's rows back to the workers at the upgrade | Billing must wait for a scan of the whole ledger. A job that removed keys to bound its memory gets all of them back, and may no longer fit. |
| Do so on an operator's command | A row does not say why its key left, so keys that `restartState` removed would continue too, and private fields are gone. The upgrade alone would be as wrong as now. |
| Ask the ledger about each new key | A replay would get other answers, and could not run without the ledger. |
| Add the old row in the ledger | It is right only for a sum or a count, and the ledger does not have the job's code. |
| Keep testing the last predicate from before 0.3.0 | Its JAR must stay for ever, and a faulty predicate could never be replaced. |

One change was built: replaying the batches of earlier releases with today's rules for expiry and tombstones. Both cases of `EarlierPlanVersionsTest` then kept their totals, but one test of `Version1ReplayTest` and two of `Version2ReplayTest` failed, so published batches no longer replayed with the same results. It also cannot reach a key that left before the last checkpoint. It was not kept.

**Counts of a `flatMap`.** 0.1.0 counted a record as rejected once for each partition that rejected it. Once it has deleted the rejects, only sums are left: of two records, one that two partitions rejected gives the same sums as two that one partition rejected each. So those batches cannot be recounted. A recount of batches whose rejects remain was not tried.

`audit reconcile` now prints `unknown` for those counts. A flag in the audit checkpoints would have missed every cluster that 0.3.0 had already checkpointed. The first branch
of the metadata log still ends at the last batch of 0.1.0, so nothing new is stored. A site is unknown if it had two rejects or more as of that batch, or of the oldest retained one.
`regressions/flat_map_counts_of_first_release.py` opens a cluster that 0.1.0 wrote, and replaces the engine's expected failure: stored plans must replay with their old counts.

**An absent key in a JAR built for 0.1** is no bug: a value range that includes 0 states the default, as [the manual](../../docs/job-api.md#lookup-tables) says. On a real cluster, a JAR compiled against 0.1.0 joined an absent key as 0 with the range 0 to 100, and rejected it as `lookup_key_absent` with 1 to 100.

**A key without output** that a release before 0.4.0 evicted (`FinalTotalsTest.billsOnlyTheIncreaseOfACounterThatWasEvictedWithoutOutput`) cannot be fixed. It left no row in the ledger and no tombstone, so the stored data equals that of a cluster that never had the key. The same record must then count in full in one cluster, and only with its increase in the other.
A refusal does not help either: it would have to cover every key that the cluster has not seen, and so every new subscriber. Only an archive that reaches back to the key's first record still has the information, and a cluster need not have one.
