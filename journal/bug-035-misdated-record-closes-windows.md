# A misdated record, or a long batch interval, made valid records late

An independent, model-run test of jobs sent 1,200 ordered records that were 10 to 20 minutes old. With one of them dated an hour ahead, 1,000 were `late`. With a `batch_interval` above `watermark_idle_timeout`, 20 of a slow stream's 30 records were.

A run carried only its latest event time. A future one was capped at plan time, so its stream counted as caught up, and an implausible one hid the whole run. Separately, a stream's idleness was judged at the new batch's expiry time, before that batch's records were counted.

A block now also stores the span of each frame's event times, if any span exceeds 10 s. A run whose latest time is over 10 s ahead counts with its earliest, and one that is wholly ahead does not count. So that windows still close when every site's clock is ahead, the watermark follows plan time after an idle timeout of only such input. Idleness is judged at the previous allocation's expiry time.

It costs block version 3, another pass over each frame's times, a few bytes per run in blocks with long frames, and one batch interval more before a stream is idle. A record that is misdated to the present still advances its stream, since it looks like a stream that has caught up.

Tests: three cases of `StreamTimesTest`, and `ClockFaultsTest.followsTheSlowestStreamWithABatchIntervalAboveTheIdleTimeout`. The test of the lag limit had used a stream an hour ahead as its current one; that stream is now 5 s ahead.
