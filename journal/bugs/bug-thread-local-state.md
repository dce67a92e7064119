# State in a `ThreadLocal` was published

An independent, model-run test kept the accounts that had paid a fee in a `ThreadLocal` set. Each paid twice, without an alarm.

The analysis of shared state took whatever `ThreadLocal.get` returns for a buffer. That object now counts as shared, so changing it is refused, and so is `ThreadLocal.set`. It is a buffer only if the next statement resets it, or if it is an array of bytes or characters.

Giving each task a fresh `ThreadLocal` was not chosen: the job would charge the fee once per task, just as wrongly.

The cost: new code that resets its buffer later, or only after use, is refused with the line and the remedy. Code that already runs is not checked again. State in a byte array or a library still passes; no analysis can find all of it.

Tests: `DeterminismScannerTest.refusesStateInAThreadLocal` and `acceptsABufferInAThreadLocal`. They replace `regressions/hidden_counter_publishes.py`, which asserted that such a job is published.
