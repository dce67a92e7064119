# The scan refused a sorted copy and a sum of a `Map.of`

Found by a model-run reading of the [longer lists of the scan](bug-030-scan-misses-shared-state.md), before their release. They refused `new ArrayList<>(RATES.keySet())` although the next statement sorts it, and `RATES.values().stream().reduce(0L, Long::sum)`.

Every copy into a list and every `reduce` counted as observing the order.

`OrderIndependentCalls` now exempts a copy that the next statement sorts in natural or reverse order, and a reduction by one commutative operation on integers or decimals. Ties in a job's own `compareTo`, or in the comparator of a stream's `sorted`, are left to the checks at run time. Other copies and reductions stay refused, even if their order does not matter; `stream().sorted()` is accepted.

`DeterminismScannerTest.acceptsACopyOfAnUnorderedCollectionThatIsSortedNext` and `acceptsACommutativeReductionOfAnUnorderedCollection` failed before the fix.

The first fix accepted any comparator. In an independent, model-run test of it, rules of equal priority charged equal records 20 and 40. `refusesACopyWhoseComparatorCanHaveTies` failed with that fix; it replaces an accepted case that sorted by length.
