# The scan refused a job with a factory

Suggested by a model-run reading of the [scan for shared state](bug-030-scan-misses-shared-state.md). A job that changed the result of a static `Supplier`, such as `ArrayList::new`, was refused as nondeterministic.

Every `get` on a shared object counted as returning shared content.

`SupplierAnalysis` now checks whether each of the job's suppliers is a constructor or returns only an object that it has just allocated. If so, `Supplier.get` returns nothing shared. The first version also accepted a shallow copy of a shared list, with which an independent, model-run check charged five equal records 1 to 5. A supplier that captures an object or reads one from a static field of the job is therefore no factory.

The decision is for the whole job: beside one supplier of another kind, a factory is still refused, and must be replaced by `new` or a static method. A supplier in a library's field is not examined, and is left to the checks at run time.

`DeterminismScannerTest.acceptsChangesToAnObjectThatASharedSupplierCreates` failed before the fix, and `refusesChangesToASharedElementOfAFactorysCopy` with its first version.
