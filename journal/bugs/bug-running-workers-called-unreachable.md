# Running workers were called unreachable during a fork

An independent, model-run test of recent fixes saw that the status's Watermark line and `input_unreported` called running workers unreachable during a fork. That alarm also suggests `remove-worker --accept-loss`.
In the simulator, the alarm for a stalled release later blamed unhealthy workers too.

The leader discards the reports of a worker that disagrees with its log, so that worker is not live. While the log shows a fork, the watermark is now held by "a fork", and both alarms are cleared.
The gauge `unreachable_workers` still counts every worker that is not live.

`ForkTest.callsNoRunningWorkerUnreachableDuringFork` fails without the fix.
