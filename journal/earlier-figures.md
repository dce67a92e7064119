# Figures of releases before 0.4

These have not been measured with a later release.

## The cost of jobs

CPU of the whole system in release 0.3.0 or earlier, relative to `usage-totals`, at 2 million records/s with 24 million subscribers, on three 8-core AMD EPYC VMs:

| job | CPU | state per key | engine alone: map + reduce per record |
|---|---|---|---|
| `usage-totals` | 1 | 38 bytes | 25 + 75 ns |
| `period-totals`, 3 rating groups | 1.23 to 1.35 | 62 bytes | 37 + 139 ns |
| `filter`, `map` and `process`, long keys | 1.15 to 1.31 | 46 bytes | 48 + 168 ns |
| the same with 15-character string keys | 1.89 to 2.00 | 64 bytes | 216 + 376 ns |

The last column is for 90 million keys, on the VM that ran `usage-totals` fastest; that job took up to 2.4 times as long on the others. [The job API](../docs/job-api.md#cost) has the commands.

## The ledger

One shard with the Tuvara workload (2 million records a second, 90 million keys). [The journal](wide-workloads.md) has the commands.
Except for the stall, these figures predate the [changelog](state-changelog.md#costs), with which a lookup's p99 beside scans rose from 175 to 222 ms on 8 cores.

| measure | figure | machine |
|---|---|---|
| CPU over a whole merge cycle (seconds 330 to 630), with a reader that long-polls and fetches every manifest | 0.19 and 0.23 cores | 8-core VM with the whole cluster and the feed |
| Disk and resident memory after 630 s | 9.4 GB and 0.84 GB | the same |
| Lookup p99 at 1,000 a second, beside full scans | 174 ms in one run and 39 s in another | the same, saturated during a scan |
| The same at half the rate and a third of the keys | 20 to 55 ms | the same |
| Stall of the output when the shard restarts on an empty disk, without a standby | 20.7 s in one run; more with a full 5 minutes to replay | the same |
| Full `/v1/totals` | 1.4 s and 1.0 GB as binary; 4.9 s and 8.8 GB as JSON Lines | busy 32-core AMD EPYC VM, `ledger_compaction_ratio_percent` 400 |
| From `kill -9` to the first 200 | 1.5 s | the same |
| Audit trail | 60 kB a batch | |

Polling `/v1/status` every 10 ms costs the shard 0.06 cores more than `wait_for_batch`.
`FileSinkBenchmark` in `benchmarks` measures the sink alone: about 17 ns of CPU per row to write, 45 ns to merge, and 140 µs per lookup, on a busy machine.
