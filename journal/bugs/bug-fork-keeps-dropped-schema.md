# Workers kept a schema that `resolve-fork` had dropped

- **Found by** an independent, model-run test of the operator's tools. An upgrade widened a key while the ledger node was paused, and the coordinators then lost their disks. After the resolution, workers acknowledged a key outside the job's range, and billing stopped.
- **Cause.** Workers stored a schema as soon as the coordinators had logged it, but a resolution keeps only what a log copy has.
- **Fix.** `SchemaDistributor` sends a schema to workers and shards only once the log copies of all primaries have its upgrade. The workers' schema stays unconfirmed until then, so no field is dropped.
  Logging the widest stored schema at the resolution was rejected: the job's code for those records would still be lost.
- **Test.** `SchemaDistributionTest`, which saw the schema in polls and fences without the fix.
- **Cost.** While the ledger is down after a change of fields was logged, input with the new fields is deferred. No format changes.
- **What remains.** The replaced schema is not in snapshots. A new leader that has read the uncopied upgrade from a snapshot sends its schema at once. The loss of the log copies together with the coordinators can drop a stored schema too.
