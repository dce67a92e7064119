# `cluster scrub` succeeded without reading data that had few copies

Independent, model-run tests of storage and of the operator's tools found three cases. After the first two, the documented discard of a disk lost totals.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Damaged final rows on ledger nodes and coordinators stayed unread. | The scrub's id reached only the workers. | Fences carry it to each shard, and the primary passes it to the coordinators. Each rereads its copy from the device, and reports the id once it is repaired. | `ScrubTest.requestedScrubEndsOnlyOnceEachHolderIsRepaired`, `regressions/scrub_skips_final_rows.py` |
| A restarted worker verified its page cache. | Recovered files kept their cached handles. | An uncached log reopens them after its recovery. | `RecordLogTest.readsRecoveredFilesWithoutThePageCacheIfItIsUncached` |
| The scrub succeeded beside a dead ledger node. | It ignored a node whose shards had moved. | It needs an answer of every ledger node. Requiring that without a scrub too failed the simulator, where repair must finish without a destroyed node. | `regressions/scrub_ignores_dead_ledger.py` |

**What remains:** damage between two passes is not detected before the next. If another domain's disks fail meanwhile, two domains are damaged at once. A shorter pause only narrows that window.
The requested scrub does not cover the metadata log, whose snapshots are verified every 120 s, its copies on the ledger nodes, or PostgreSQL.

Cost: the command takes as long as reading the audit trail, and a restarted worker reads its earlier files from the device. The first fix [waits for feature level 5](bug-additions-at-level-4.md).
