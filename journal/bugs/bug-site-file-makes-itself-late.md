# A site's ordered file made its own rows late

Found by an independent, model-run test of the clients. With a site's credential, about 28,000 of 60,000 rows became `late` if one stream's first row had a reset clock, or if the link failed for longer than `watermark_idle_timeout`.
One row dated 2036 had the whole file refused.

**Causes.** `send` sent each stream's first row, and then stream after stream. That relied on every stream holding the watermark, which an invalid time or an idle stream does not. The order check had no upper bound for valid times.

**Fix.** `WindowOrder` interleaves the streams so that no row closes a window of a later one, whichever streams are active. The check ignores rows over a day ahead of the leader's time.
The site's clock decides only if no coordinator answers, with a margin of a year, because a slow clock would hide disorder.

**Tests.** `WindowOrderTest`, `EventTimeOrderTest`. Both use new interfaces, so only the finder's scripts ran without the fix, and failed.

**Cost.** One frame for each stream and window slide, unless the allowed lateness spans several. An unordered file waits for the leader's answer before it is refused.

**Frequent invalid times.** An independent, model-run trial gave two of three rows of a stream of 900,000 a reset clock, and up to 896,700 valid rows became `late`. `EventTimeSorter`, which orders a file of several chunks, followed the invalid times.
It now sorts such a row like an adjacent valid row of its stream. `EventTimeSorterTest.frequentInvalidTimesDoNotReorderValidRows` uses a new method, so only the finder's script ran without the fix, and failed.

**A lowered `min_event_time`.** A site that reached no leader ignored the rows before the value of its `cluster.conf`, so an unordered backfill passed the check and valid rows became `late`.
Without a leader, every row after 1970-01-01T00:00:00Z now counts, and the refusal names `--min-event-time`, which states the current value. `regressions/site_without_leader_makes_rows_late.py` failed without the fix.
The cost: such a site needs that option for a file in which a reset clock disorders a stream.
