# A stream that was being rewound counted as idle

**Found by** an independent, model-run test of the core.

**How it showed.** A site resent old records for longer than `watermark_idle_timeout`. Of the new records that waited behind them, 42 were `late`.

**Cause.** Only accepted runs kept a stream active.

**Fix.** `StreamTimes.addResends` refreshes the stream of an excluded run, or adds it at that run's time, and never advances it.

**Cost.** A sender that repeats old records holds the watermark, up to `watermark_max_lag`.

**Test.** `StreamTimesTest.resendsKeepAStreamActiveWithoutAdvancingIt`.
