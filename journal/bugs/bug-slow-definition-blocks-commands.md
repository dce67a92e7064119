# A slow `definePipeline` disabled every job command

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After an upgrade to a version whose `definePipeline` took a few seconds, every job command failed with "no leader answered", so a wrong price could not be corrected.

**Cause.** Each command first reads the job's status with a timeout of 1 s, and the leader defined the pipeline again for each request.

**Fix.** `JobLoader` keeps the last four versions that commands used.

**Test.** `JobLoaderTest.definesEachVersionOnceForCommands`.
