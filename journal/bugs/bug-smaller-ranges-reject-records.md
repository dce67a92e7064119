# Smaller ranges reject records that expand suddenly

An independent, model-run check sent batches of 28,000 records of 1 KB to heaps of 400 MB. When 1,000 adjacent ones expanded to 6,000 rows each, 384 were rejected as `output_limit`. Release 0.2.0 billed them all.

**Cause.** The [bound on a range's bytes](bug-source-errors-exhaust-workers.md) makes more ranges, which share the batch's output limit.

**Failed attempt.** Without that bound for jobs with an output limit, no record was rejected. But two backlogs of source errors then stalled with `job_error`, with 8,886 of 150,000 and 45,000 of 900,000 published after 25 s. With the bound, both were complete. These rejects can be sent again, while a stall stops all billing, so the bound stays. The leader does not know which blocks hold source errors.

**Fix.** Where the heaps shorten the ranges of such a job, its batch has only the bytes of as many ranges as can each get the full limit. The window of unpublished bytes shrinks with it. No record was then rejected. A configured `max_batch_bytes` still overrides this.

**Cost.** More batches for wide records: 300,000 of 1 KB took 11.5 s instead of 10.2 s, in one run each on a busy machine.

**Test.** `LeaderFaultsTest.keepsTheOutputLimitOfARangeOfWideRecords`.
