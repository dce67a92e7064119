# A test's teardown waited for another process

A full CI run at 98b8f0a2 hung in the teardown of `KafkaLogDamageIT`, at `destroyForcibly().onExit().join()` on a Kafka source that had exited earlier. The machine had 32,768 PIDs and ran hundreds of JVMs.

On Linux, `Process.onExit()` of Java 17 waits by PID, even if the process has already been reaped. If another process or thread has that PID by then, it waits for that one.
A small program in a PID namespace showed this: it started `true`, set `ns_last_pid` so that a sleeping thread got the same id, and `onExit()` did not complete, while `waitFor()` returned at once. The hung run's PID was not examined, so this cause is inferred for that run.

The tests now use `Tally.killProcess`, which calls `waitFor()`. `FeedProcesses` of the benchmarks had the same mistake, and now skips children that have exited. The other calls of `onExit()` concern a process that was alive a moment before.
The suite has no test of this, since it needs control over the next PID. There is no cost.
