# The scan refused a calendar that is set to a record's time

Suggested by a model-run reading of the [longer lists of the scan](bug-030-scan-misses-shared-state.md). They refused `new GregorianCalendar(zone)` even if `setTimeInMillis` followed, which `cb435ba5` accepts.

The constructor reads the clock, so it was listed as a forbidden call.

`CalendarAnalysis` now accepts it if the creating method calls `setTimeInMillis`, `setTime` or `clear()` on it before any read. A calendar whose fields are all set one by one is still refused, and the message names `clear()`.

`DeterminismScannerTest.acceptsACalendarWhoseTimeIsReplaced` failed before the fix; `refusesACalendarThatKeepsTheTimeOfItsCreation` shows the refusal that stays.

The first fix ignored the order of the calls. In an independent, model-run test of it, a job that read the clock's time and then replaced it charged equal records 30 to 38. `refusesACalendarThatIsReadBeforeItsTimeIsReplaced` failed with that fix.

The second let a setter on a calendar of unknown origin count for all. The same test then read the clock through a helper method, and nine equal records got nine charges (`refusesACalendarThatLeavesItsMethodWithTheTimeOfItsCreation`). The cost is that a calendar in a `ThreadLocal` needs `clear()` where it is created; the accepted test case gained that call.
