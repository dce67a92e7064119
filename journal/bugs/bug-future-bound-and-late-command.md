# A future closing bound was accepted, and a cancelled command was applied

An independent, model-run test of clocks found both.

- **The bound** was compared with the validating process's clock, in UTC. The leader now compares a changed bound with the time that the cluster's clocks have reached, in the job's zone. A bound of `session-totals` needs its day to have ended. An unchanged bound is not checked, so a slow clock blocks no upgrade.
- **A command's deadline** is in plan time, which stands still during `plan_time_ahead`. The leader now also measures the remaining time on its monotonic clock, and the client derives each retry's deadline from its remaining timeout. That costs one request per retry, and changes no message.

Tests: `LoadedJobTest` and `LeaderCommandsTest`.
