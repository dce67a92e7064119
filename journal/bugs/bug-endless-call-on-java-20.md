# An endless call kept a core busy on Java 20 and later

Found by a model-run reproduction of the manual's known limits. On Java 25, three records with an endless loop were rejected and all others billed, but each idle worker then used 2.4 cores.

Java 20 removed `Thread.stop`, so the worker could only abandon the thread.

On those JVMs, the job's class loaders now insert a check at the start of each method and before each backward jump (`StopChecks`). It throws once the worker has asked that thread to stop. The cost, one read of a flag per call and iteration, was not measured. On Java 17 the classes are unchanged.

**Still open.** A loop wholly inside the JDK or a library of the node, such as a backtracking regular expression, has no check. Nor has a class with a method that the checks would grow past 64 KiB.

**Why no fix was made.** These JVMs have no call that ends a thread, and `Thread.interrupt` does not affect a computation. The remaining ways are each worse than a busy core:

- The worker could exit. A poison record runs on every worker before it is rejected, so one record would end them all.
- Every task could run in a child process. A reduce task would then copy its partition's state twice per batch.
- An agent could insert checks into the JDK's classes. It would slow the node's own code, could throw while a lock or a shared structure of the JDK is held, and would miss intrinsics such as those of `BigInteger`.

A `CharSequence` that checks for a stop would end regular expressions only, and no other loop. None of these was built.

`StopChecksTest` shows the checks on any JVM, and the regular expression as an expected failure (`stopsALoopInsideTheJdk`). `ProcessSandboxTest.endlessCallEndsItsThread` failed on Java 25 without the fix.
