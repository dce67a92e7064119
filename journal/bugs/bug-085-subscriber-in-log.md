# Workers logged a subscriber id

**Found by** an independent, model-run stress test.

**How it showed.** A job's `Error` whose message quoted a record appeared in every worker's log.

**Cause.** The alarm omitted the message, but six log statements printed the whole failure.

**Fix.** They all use the alarm's description: the class and the first frame.

**Test.** `JobErrorTrackerTest.omitsTheMessageOfAnErrorFromTheLog`.
