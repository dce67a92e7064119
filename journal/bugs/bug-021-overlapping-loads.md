# Overlapping loads lost one load's rows

**Found by** independent, model-run tests of billing and of jobs.

**How it showed.** Two `job load` commands within one batch interval both exited with 0. One's dated cycle day, or its merged key, was gone.

**Cause.** The command read the table, checked or merged on the client, and submitted chunks that the log accepted whatever had happened since the read.

**Fix.** The last chunk names the version of each table that was read, and `JobRegistry` refuses it if one has changed. The refused command says to run it again. A plain `--merge` reads nothing, so two of them still both succeed.

**Test.** `JobRegistryTest.refusesALoadWhoseTableChangedAfterItWasRead`.
