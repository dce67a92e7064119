# The scan refused a job with a factory

Suggested by a model-run reading of the [scan for shared state](bug-030-scan-misses-shared-state.md). A job that changed the result of a static `Supplier`, such as `ArrayList::new`, was refused as nondeterministic.

Every `get` on a shared object counted as returning shared content.

Independent, model-run checks found faults in the first two fixes, which each made one decision for the whole job. The first accepted a shallow copy of a shared list, and five equal records were charged 1 to 5. The second refused every factory that reads a static object, even an enum constant. Both missed a counter that a lambda of a subinterface of `Supplier` returns.

`SupplierAnalysis` now classifies each supplier, and selects those of a call by the receiver's field or else by the result's type. A supplier that reads only immutable objects returns nothing shared. Any other one's new object may be changed, but its elements count as shared, and so does a field that is assigned anything but new objects.

By reading, a factory is still refused if it is reached through a collection or parameter while another supplier of that type returns a shared object, or if it reads a mutable object and the function changes an element of its result. `new` or a static method is accepted instead. A supplier in a library's field is left to the checks at run time.

**Still open.** The scan accepts `++new ArrayList<>(TEMPLATE).get(0)[0]`, with which equal records got different charges. By reading, treating such a copy like a factory's would also refuse a job that first replaces the elements by copies (`acceptsChangesToADeepCopyOfASharedList`). The README's issue on nondeterministic jobs covers it.

In `DeterminismScannerTest`, `acceptsChangesToAnObjectThatASharedSupplierCreates` failed before the first fix, and `refusesChangesToASharedElementOfAFactorysCopy` with it. `acceptsFactoriesThatReadConstants`, `acceptsChangesToANewObjectThatRefersToSharedOnes`, `acceptsAFactoryBesideOtherSuppliers` and `refusesASharedCounterFromASubinterfaceOfSupplier` failed with the second.

The third fix lost track of a factory's object when a lambda captured it, and an independent, model-run test saw equal records charged 1, 2 and 3. Captures now keep that classification; `refusesASharedCounterInACapturedObjectOfAFactory` failed before.
