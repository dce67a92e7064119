# The source registry was read from an emptied log

- **Found by** an independent, model-run test of the core. Before `resolve-fork`, `files list` exited with 0 and listed nothing, and an invoice export called a valid position foreign. By reading, `send` could also take a registered file with added ids for a new one, and bill it again.
- **Cause.** The leader answered from its log without having compared it with the other nodes.
- **Fix.** `SourceController` passes no page and no refusal of an update until the log is verified, which covers the time before a fork is found, and the log of invoices. At a known fork, reads of accepted ids get 503, and an invoice export names the fork.
- **Test.** `ForkResolutionTest.readsSourceRegistryOnlyAfterTheResolution`, which received pages without the fix.
- **Cost.** A new leader answers the registry only after a running worker, or every shard, has agreed with its log.
