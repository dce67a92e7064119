# One upgrade ended a majority of the coordinators

**Found by** an independent, model-run test of jobs.

**How it showed.** An option made `definePipeline` fill a list without end. The leader exited, and the command's retry ended the next one.

**Cause.** The leader ran new code in its own JVM, without a limit.

**Fix.** `UpgradeProbe` runs the validation in a child process first, with half of the coordinator's heap (at least 192 MiB) and 30 s. Retries of a command share its result.

**Cost.** An upgrade of a job that is not built in starts one JVM.

**A first version** passed `JAVA_TOOL_OPTIONS` to the child, which then failed on the coordinator's JMX port. An independent, model-run test of the fix found that. The probe and the screening process now share `ChildJvm`.

**Test.** `UpgradeProbeTest`.
