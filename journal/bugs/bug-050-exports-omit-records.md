# The exports omitted records and ids without a message

Independent, model-run tests of the operator's tools and of the cluster found four cases, each with exit code 0.

| Case | Cause | Fix |
|---|---|---|
| A stopped coordinator had the abandoned log | The export took the highest Raft position of any directory. | `resolve-fork` takes only a log that ends at the leader's batch and branch, or refuses. `export-records` prefers the higher history number, then a log with fork evidence. |
| The ledger was restored too | Ids came only from audit trails, which ended at the backup. | Workers store the released batch with their mark. The command names the batches up to it that no trail lists, and tells all senders to resend. Their ids exist nowhere, so they cannot be listed. |
| A conflict was pending in a published batch | Every block of a published batch was skipped. | A block with a pending record or an unpublished reject is read, and such records go to `excluded-records.csv`. |
| `cluster.conf` lacked a member | Only the file's nodes were read. | The logged membership and each node's stored membership add workers. |

`ForkIT.exportsRelativeToTheContinuingLogAndNamesWhatIsMissing` fails without the fix. `BlockExporterTest.keepsPendingConflictOfPublishedBatch` covers the third case.
