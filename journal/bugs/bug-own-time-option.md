# A job of 0.1 with its own `max_future_time` could not be upgraded

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Every node exited with `max_future_time="600" is invalid`, even after the option had been renamed under 0.1.

**Cause.** Loading any version, also the configured version 0, parsed the four time options.

**Fix.** They are checked when a cluster is created or a job upgraded. If the running version has an invalid one, the leader plans no records and raises `time_option_invalid` until an upgrade corrects it. Ignoring the value was rejected, since it may be a typing error in a limit.

**Test.** `LeaderCommandsTest.plansNoRecordWhileTimeOptionIsInvalid`.
