# One misdated update got the rest of its session rejected

An independent, model-run test of the engine's fixes sent the counters 1,000, 2,000, 3,000 and 9,000, the second dated 10 minutes ahead. State version 2 of `session-totals` rejected the last two as `counter_decreased`. One documented remedy dropped 7,000 bytes, and the other billed 11,000. No release had this bug.

The check for a restart that arrives first refused every earlier and higher update, and trusted the latest event time.

A stored update whose event time is still in the future no longer causes that reject. Otherwise a wrong clock and a restart give the same input, so the update is still rejected, but as `counter_exceeds_later_update`. The `sessions` output now has `latest_event_time`; sent with that time, the reject bills only its increase.
Removing the check was not chosen: the restart would again lose usage without a reject.

The cost: a restart is missed if its counters arrive first and are dated in the future. That input equals the one above.

Tests in `SessionTotalsJobTest`: `billsUpdatesThatFollowOneDatedInTheFuture` and `billsMisdatedSessionOnceWhenRejectsGetItsLatestEventTime`. `reportsRestartThatArrivesFirstAndIsDatedInTheFuture` is expected to fail.
