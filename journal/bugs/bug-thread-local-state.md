# State in a `ThreadLocal` was published

An independent, model-run test kept the accounts that had paid a fee in a `ThreadLocal` set. Each paid twice, without an alarm.

The analysis of shared state took whatever `ThreadLocal.get` returns for a buffer. That object now counts as shared, so changing it is refused, and so is `ThreadLocal.set`. It is a buffer only if the next statement resets it.

A second such test kept the set in a subclass of `ThreadLocal`, which passed, because a call names the subclass as its owner. Subclasses of collections passed for the same reason. The analysis now resolves an inherited method to its superclass.

Giving each task a fresh `ThreadLocal` was not chosen: the job would charge the fee once per task, just as wrongly.

The cost: new code that resets its buffer later, or only after use, is refused with the line and the remedy. Code that already runs is not checked again.

The scan also refuses a void `add`, `put`, `remove`, `insert` or `append` on a shared object of a library.
An independent, model-run trial found that the second rule refused a stateless helper that changes only its argument. It now applies only if every argument is a primitive, a string, or, as the last one, the result of a constructor without parameters (`acceptsALibraryMethodThatMayChangeOnlyItsArgument`, which failed with that refusal). A library collection that receives another object passes again.

An array of bytes or characters was exempt from the reset, and hid a counter. No scan can tell whether a function reads only the elements that it has written, so such an array now needs `Arrays.fill` too. New code that follows the manual of release 0.4 can therefore be refused, with that remedy.
`System.arraycopy`, `ByteBuffer.put`, `CRC32.update` and similar calls of the JDK now count as changes.

`LibraryAnalysis` reads the bytecode of the library methods that a function calls on a shared object, and refuses one that adds to a field. It skips methods that take a lock, and fields that one of the job's calls overwrites.
A trial over the public methods of 28 classes of Jackson, Gson, Guava, Commons, Joda-Time and SLF4J flagged only methods that change `HashMultiset`, `ArrayListMultimap`, `MutableLong` and `XXHash32`. It missed `StatsAccumulator`, `BloomFilter`, `TreeRangeMap` and `PureJavaCrc32`.

**Still open:** other state in a library, and content that survives a reset, as after `ByteBuffer.clear()`. An attempt that counted every instance call into a library as shared state refused every call of an immutable object, and was not kept. A thread-safe cache and a thread-safe set of seen keys change the same fields. Whether a call's result depends on earlier calls is undecidable, so a scan must either accept some state or refuse some valid jobs.

Tests: `DeterminismScannerTest`. Its cases `refusesStateInAWrappedByteArrayOfAThreadLocal` and `refusesStateInALibraryObjectWhoseMethodReturnsAValue` were expected failures before, and `refusesStateThatALibraryKeepsUnderALock` is one now. `regressions/hidden_counter_publishes.py` keeps its counter in a cleared `ByteBuffer`, and checks that each record of such a job has one outcome.

An independent, model-run trial found that this fix refused a change of the result of `BitSet.get(from, to)` on a constant. That result is a copy, and no longer counts as shared. `acceptsAChangeOfARangeThatIsCopiedFromASharedBitSet` failed before.
