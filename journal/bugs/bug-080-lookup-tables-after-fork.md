# No lookup table could be read after a fork resolution

An independent, model-run test with recorded histories found that `job export` and `job load` failed after `resolve-fork` with "the workers did not serve every
partition", until the workers restarted.

A worker replaces its executor at a resolution, and the HTTP route kept the first executor's attempts. The route now looks up the current executor.

`ExecutorCommitTest.servesLookupTablesAfterForkResolution` fails without the fix.
