# A job of 0.1 lost the libraries of its manifest

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After the upgrade from 0.1, a job whose manifest named a discount library charged 900 cents instead of 600. Listing the library, as the changelog advised, was refused.

**Cause.** Later releases do not follow `Class-Path`, and every listed file is part of the data directory's identity.

**Fix.** A node refuses to start while a manifest names an existing file that `job_classpath` lacks. A directory whose identity lacks exactly those files is accepted. Following the manifest again was rejected: those files would not be hashed, and batches of cb435ba5 ran without them.

**Cost.** A cluster that cb435ba5 ran without such a file does not start until the file is moved away. Its directories cannot be told from those of 0.1.

**Test.** `ManifestLibrariesTest`.
