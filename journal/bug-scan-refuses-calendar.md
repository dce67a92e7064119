# The scan refused a calendar that is set to a record's time

Suggested by a model-run reading of the [longer lists of the scan](bug-030-scan-misses-shared-state.md). They refused `new GregorianCalendar(zone)` even if `setTimeInMillis` followed, which `cb435ba5` accepts.

The constructor reads the clock, so it was listed as a forbidden call.

`CalendarAnalysis` now refuses it only if the job never calls `setTimeInMillis`, `setTime` or `clear()` on that calendar, or the creating method reads it first. Such a call on a calendar of unknown origin, as from a `ThreadLocal`, counts for all that are not read first; those cases are left to the checks at run time. A calendar whose fields are all set one by one is still refused, and the message names `clear()`.

`DeterminismScannerTest.acceptsACalendarWhoseTimeIsReplaced` failed before the fix; `refusesACalendarThatKeepsTheTimeOfItsCreation` shows the refusal that stays.

The first fix ignored the order of the calls. In an independent, model-run test of it, a job that read the clock's time and then replaced it charged equal records 30 to 38. `refusesACalendarThatIsReadBeforeItsTimeIsReplaced` failed with that fix.
