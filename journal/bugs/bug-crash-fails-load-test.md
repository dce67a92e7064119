# A crash during a load test raised `slow_link`

An independent, model-run test once saw `slow_link` for a worker 11 s after a partition of 2 s, just after its restart. It recurred on real processes when the worker was killed 5 s after the partition.

A degraded worker that fell silent during its load test had failed the test, and from then on all time counted as slow. That included a worker that had crashed.
Silence now fails the test only while the connection stays open.

`LeaderFaultsTest.crashDuringLoadTestRaisesNoSlowLinkAlarm` shows it.
