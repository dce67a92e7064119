# State in a `ThreadLocal` was published

An independent, model-run test kept the accounts that had paid a fee in a `ThreadLocal` set. Each paid twice, without an alarm.

The analysis of shared state took whatever `ThreadLocal.get` returns for a buffer. That object now counts as shared, so changing it is refused, and so is `ThreadLocal.set`. It is a buffer only if the next statement resets it, or if it is an array of bytes or characters.

A second such test kept the set in a subclass of `ThreadLocal`, which passed, because a call names the subclass as its owner. Subclasses of collections passed for the same reason. The analysis now resolves an inherited method to its superclass.

Giving each task a fresh `ThreadLocal` was not chosen: the job would charge the fee once per task, just as wrongly.

The cost: new code that resets its buffer later, or only after use, is refused with the line and the remedy. Code that already runs is not checked again.

The scan also refuses a compound assignment to the array that `get()` returns, and a void `add`, `put`, `remove`, `insert` or `append` on a shared object of a library. Both were accepted before.
An independent, model-run trial found that the second rule refused a stateless helper that changes only its argument. It now applies only if every argument is a primitive, a string, or, as the last one, the result of a constructor without parameters (`acceptsALibraryMethodThatMayChangeOnlyItsArgument`, which failed with that refusal). A library collection that receives another object passes again.

**Still open:** other state in a byte array or a library. An attempt that counted every array of a `ThreadLocal` and every instance call into a library as shared state refused all known cases, but also the valid buffer of `acceptsABufferInAThreadLocal`, and by its rule every call of an immutable library object. It was not kept. Whether a call's result depends on earlier calls is undecidable, so a scan must either accept some state or refuse some valid jobs.

Tests: `DeterminismScannerTest.refusesStateInAThreadLocal`, `acceptsABufferInAThreadLocal`, `refusesStateInASubclassOfAJdkClass`, `refusesStateInAByteArrayOfAThreadLocal` and `refusesStateInALibraryObject`. `refusesStateInAWrappedByteArrayOfAThreadLocal` and `refusesStateInALibraryObjectWhoseMethodReturnsAValue` are expected to fail. `regressions/hidden_counter_publishes.py` keeps its counter in a byte array, and checks that each record of such a job has one outcome.
