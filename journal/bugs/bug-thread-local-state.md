# State in a `ThreadLocal` was published

An independent, model-run test kept the accounts that had paid a fee in a `ThreadLocal` set. Each paid twice, without an alarm.

The analysis of shared state took whatever `ThreadLocal.get` returns for a buffer. That object now counts as shared, so changing it is refused, and so is `ThreadLocal.set`. It is a buffer only if the next statement resets it, or if it is an array of bytes or characters.

A second such test kept the set in a subclass of `ThreadLocal`, which passed, because a call names the subclass as its owner. Subclasses of collections passed for the same reason. The analysis now resolves an inherited method to its superclass.

Giving each task a fresh `ThreadLocal` was not chosen: the job would charge the fee once per task, just as wrongly.

The cost: new code that resets its buffer later, or only after use, is refused with the line and the remedy. Code that already runs is not checked again. State in a byte array or a library still passes; no analysis can find all of it.

Tests: `DeterminismScannerTest.refusesStateInAThreadLocal`, `acceptsABufferInAThreadLocal` and `refusesStateInASubclassOfAJdkClass`. `refusesStateInAByteArrayOfAThreadLocal` and `refusesStateInALibraryObject` are expected to fail. `regressions/hidden_counter_publishes.py` keeps its counter in a byte array, and checks that each record of such a job has one outcome.
