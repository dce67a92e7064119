# A stream that was being rewound counted as idle

**Found by** an independent, model-run test of the core.

**How it showed.** A site resent old records for longer than `watermark_idle_timeout`. Of the new records that waited behind them, 42 were `late`.

**Cause.** Only accepted runs kept a stream active.

**Fix.** `StreamTimes.addResends` refreshes the stream of an excluded run, or adds it at that run's time, and never advances it.

An independent, model-run test of the first version showed that a future-dated resend put its stream at plan time, and that a finished request, sent again and again, held the watermark. Future-dated runs are now ignored, and so is a stream whose resends reach its last id in that batch.

**Cost.** A sender that repeats old records over several batches holds the watermark, up to `watermark_max_lag`.

**Test.** `StreamTimesTest.resendsKeepAStreamActiveWithoutAdvancingIt`, `futureDatedResendAddsNoStream` and `PlanBuilderTest`.

A second such test showed that a gap in the sequences counted as the stream's end. Only the highest id does now (`PlanBuilderTest.rewindContinuesBeyondAGap`).
