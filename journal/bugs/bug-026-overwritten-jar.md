# Overwriting the job's JAR changed a running version

**Found by** an independent, model-run test based on public bug reports of other systems.

**How it showed.** After `cp` of a new build over the file in `job_classpath`, version 0 charged 2,700 cents instead of 2,100, or rejected every record as `job_error`.

**Cause.** A node hashed the file at its start, and read classes from it later.

**Fix.** A node copies each JAR into its locked data directory, hashes the copy and loads from it, as does its screening process. A failed read of an entry is now an `Error`, which fails the task instead of rejecting the record. Keeping the JARs in memory was rejected, because a large one would not fit a coordinator's heap once expanded.

**Cost.** One copy of the JARs per node.

**Test.** `ExampleJobsIT.runningNodesIgnoreAnOverwrittenJar`.
