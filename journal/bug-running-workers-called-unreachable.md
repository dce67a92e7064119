# Running workers are called unreachable during a fork

An independent, model-run test of recent fixes saw once that the status's Watermark line and an alarm called running workers unreachable during a fork. That alarm also mentions `remove-worker --accept-loss`.

`2cd39e29` corrected other status lines, but not these. The bug is open, with no fix and no test.
