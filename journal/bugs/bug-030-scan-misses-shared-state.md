# The scan accepted counters, clocks and files

Found by a model-run reproduction of the manual's known limits, and by an independent, model-run test of users' jobs.

A job with a static counter published five different totals for equal input, with no alarm. With PostgreSQL, one worker's restart then stopped billing, because the published batches could not be replayed. Upgrades that called `Clock.tickMinutes`, `RandomGenerator.getDefault`, `Long.getLong` or `new Scanner(File)`, or copied a `Set.of` into a list, were accepted too.

The scan matched a short list of calls and did not look at writes. The sample covers 256 records of a batch, and missed the record that used the counter.

The lists are longer, and `SharedStateAnalysis` refuses the assignment of a static field outside a static initializer. Refusing only that would leave the same counter in an instance field, an array or an `AtomicLong`, so it also follows what a function reaches through static fields, its instance and its captured variables, and refuses changes to those objects. The first `cluster start` of a hand-written configuration, which had skipped the scan of new code, now runs it. Installed code is scanned as before, so that a cluster still starts.

The cost: lazy initialization and a cache that is filled by `put` are deterministic, and are refused too; `computeIfAbsent` and `ThreadLocal` are not. No scan is complete. State in a library, and calls by reflection, are left to the checks at run time, and an installed job with a counter keeps running.

An independent, model-run test of that fix found two faults. The scan refused a deterministic job whose rules, such as `(row, charge) -> charge.cents *= 2`, change an object that each call creates: every parameter of a method with a `Row` counted as shared. Now its instance and captures do, and another parameter only if a caller passes a shared object. An unused method of a helper class without supertypes, which was refused too, is now accepted.

It also accepted a static counter that a for-each loop reached, and five different charges were published for equal input. The analysis now follows elements through iterators, streams, `Optional` and lambdas written in the call, as in `forEach`. An iterator has a value of its own, since treating it as shared would refuse every loop. Elements reached through a copy of the collection, a stream after `map`, or an iterator passed to another method are still left to the checks at run time.

A counter in a `ThreadLocal`, which only records outside the sample use, published five different charges with no alarm. `ThreadCounterAnalysis` now refuses a number in one that the job adds to, never resets and computes a result from. Any use that it does not know counts as a reset, so that buffers and formatters stay accepted; `ThreadCounterAnalysisTest` has both kinds.

**Still open.** It misses a collection in a `ThreadLocal` (`regressions/hidden_counter_publishes.py`), a counter that only selects a branch or is sometimes reset, and a `ThreadLocal` that is public or in no field. Whether code is deterministic cannot be decided in general, and two executions can agree by chance.

`DeterminismScannerTest` shows each kind.
