# Tombstones rejected keys that never had a total

Found by an independent, model-run check of the fix for bug 28, which caused it. An account was closed and reopened. Then 7 of its 12 later periods were rejected as `key_finalized`, depending on their partitions.

A tombstone had only the fields that the predicate read, so it covered every period of the account in its partition.

A partition now stores its first 16 KiB of final keys exactly. Later tombstones have the minimum and maximum of each field that the predicate did not read, so later periods stay open. Storing every key would end the documented way to bound memory.

What remains: past that size, a new key between the minimum and the maximum is rejected, such as a new account in a large period that was reopened.

The same check found that a predicate which reads a unique field left one tombstone per key, until both workers exhausted their heaps. Tombstones now take about 128 KiB per partition at most. Further keys leave one row per job version, with their ranges and the last key. Applying those ranges always would reject open keys in plain use, so they apply only while the predicate does not match that key. The cost: for such a job, a narrower predicate that still matches it can let a final total be replaced, as before the fix of bug 28.

A unit test then replaced 943 of 6,000 final totals by reopening one of two periods. The row now has the keys with each field's minimum and maximum instead of the last key, so a moved threshold on a key field is noticed. An exception for a key between them was not: with 20,000 final sessions and one of them reopened, a total of 100 became 5. And where the ranges did apply, they rejected 16,975 of 60,000 open keys between scattered final ones.

Bounded memory cannot list unbounded keys, so a partition now tells two cases apart. If the predicate matches a sample of 512 keys within the ranges, they stand for the keys, and apply under every later version. Otherwise the keys are listed exactly. Whenever the list doubles, its older half moves to the ranges if it passes that test by then. Evaluating every earlier predicate would be exact, but would keep every JAR, and a faulty one could never be replaced.

The costs: a predicate that leaves keys open for ever between final ones takes memory for each final key, which counts towards `state_memory_full`. An exception too rare for the sample has its new keys within the ranges rejected after the next upgrade. The predicate sees keys that are valid for their fields but that no record had.

`FinalTotalsTest` shows these cases.
