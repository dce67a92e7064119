# A misdated record, or a long batch interval, made valid records late

An independent, model-run test of jobs sent 1,200 ordered records that were 10 to 20 minutes old. With one of them dated an hour ahead, 1,000 were `late`. With a `batch_interval` above `watermark_idle_timeout`, 20 of a slow stream's 30 records were.

A run carried only its latest event time. A future one was capped at plan time, so its stream counted as caught up, and an implausible one hid the whole run. Separately, a stream's idleness was judged at the new batch's expiry time, before that batch's records were counted.

A block now also stores the span of each frame's event times, if any span exceeds 10 s. A run whose latest time is over 10 s ahead counts with its earliest, and one that is wholly ahead does not count. So that windows still close when every site's clock is ahead, the watermark follows plan time after an idle timeout of only such input. Idleness is judged at the previous allocation's expiry time.

It costs block version 3, another pass over each frame's times, a few bytes per run in blocks with long frames, and one batch interval more before a stream is idle. A record that is misdated to the present still advances its stream, since it looks like a stream that has caught up: 60 of 80 records were late (`regressions/misdated_record_closes_windows.py`). If it is a stream's latest record, nothing can tell the two apart. Counting each frame with its earliest time would help where it is not, but a live stream with one delayed record per frame would then hold all windows open; that was not tried.

That first fix gave a site whose clock is over 10 s fast no stream at all. In an independent, model-run check of it, 16 of such a site's 40 ordered records were `late` after a short outage of its link. A run that is wholly ahead now keeps its stream active. A new stream starts at plan time, which its next current run replaces, and a stream follows plan time after an idle timeout of only such runs. Snapshots store that deadline. Such a stream delays windows by one idle timeout at its start.

Tests: several cases of `StreamTimesTest`, and `ClockFaultsTest.followsTheSlowestStreamWithABatchIntervalAboveTheIdleTimeout`. In the test of the lag limit, a stream that is an hour ahead now makes the limit apply one idle timeout later.

## Failed attempts at a record that is misdated to the present

Commit e7cee2f5 retracted a run that advanced its stream by over a minute, if the stream's next run was over a minute behind it. On real processes, a backlog of 30,000 records with one misdated record went from 20,000 late rejects to none. An independent, model-run test of that fix then stopped billing with correctly dated records: a quiet site sent one frame that covered an outage, and then one delayed record. Its stream held the watermark at the outage's start, and 3 million records of another site waited at `state_memory_full`, because the idle timeout does not run during a backlog. That is worse than rejects, so the commit was reverted.

Counting no jump until the next run confirms it was built too, and passed the script and 30 simulator seeds. By reading, it [stops billing](bug-window-backlog-never-drains.md) in the same way, so it was not kept.
