# Some poison records were never rejected

Found by independent, model-run tests of users' jobs and of deployments. In each case one record stopped billing.

| case | cause | fix |
|---|---|---|
| A regular expression backtracks on Java 25 | `Thread.getStackTrace` returned 1,024 frames, none of them the job's. | The stack comes from `ThreadMXBean`. |
| The function catches or wraps the stop | The screening saw an ordinary outcome. | A call that was stopped fails, however it ends. From plan version 3, a wrapped stack overflow or exhausted heap counts as that error. |
| The worker has a JMX port | The child inherited the option, and could not bind the port. | It inherits neither that option nor the variables that can hold it. |
| The worker's JDK was removed | Its `java` was gone, and so was `jspawnhelper`, through which a JVM starts any process. | Nodes start children with `vfork`, or `fork` from Java 25, and fall back to a JDK of the same feature version from `JAVA_HOME` or `PATH`. |

Another feature version could fail on valid records, so without such a JDK the alarm `screening_unavailable` asks for the worker's restart. `fork` copies the page tables, which pauses a node with a large heap briefly; that was not measured.

A model-run check then found `job upgrade` refused on Java 17 after such an update: the coordinator first read its JVM options then, through a native library that was gone. Nodes now read them at their start.

`ChildJvmTest` shows that and the choice of the JDK; the launch mechanism was checked on a cluster whose JDK was unmounted. `ProcessSandboxTest` shows the second and third. The first needs Java 21 or later, and was checked on a cluster with Java 25.
