# Proving duplicates

Released blocks stay on the workers as originals, each resend is compared with one value by value, and a later cut commits the verdict. The
receiver hashes nothing, and a cluster without resends only keeps its blocks longer.

## The problem

Release 0.1 called an excluded record a conflict only if its event time was later than every record of the interval that held its id. A billing trial
sent 103 acknowledged records with used ids and other values, and all 103 were dropped as duplicates while the audit said "Balanced": after a reset clock,
with live traffic ahead of the backlog, after one timestamp in the future, and in a corrected file. A job without a timestamp had no check at all.

A model check of one original, two resends and five batches (164,977 states) gave four rules, each with a trace that fails without it:

| Rule | Failure without it | Planted bugs |
|---|---|---|
| Compare only with an accepted copy. | A conflict is sent twice, and the second is "proven" equal to the first. | `compare-with-conflict`, `compare-with-pending` |
| Pending records are metadata, derived from the cuts. | They are lost with their receiver. | `snapshot-without-pending` |
| A verdict is an input of a cut, and tasks never read originals. | A replay after the original's deletion gives another output. | none: tasks have no access to originals; `ExcludedRecordsTest` covers a second verdict |
| A block is held for a pending record and an unreleased reject. | A shard on an old disk cannot get the reject again. | `release-pending-block`, `release-rejecting-block` |

## What to keep

Calculated for 2 million records/s, 40,000 frames/s, 8 workers and 11.6 bytes per record and copy. Only the first was built.

| Option | Extra bytes written per record | Space for 10 minutes | Any framing | Original's values | Work without resends |
|---|---|---|---|---|---|
| **Released blocks, three copies** | 0 | 42 GB of disk | yes | yes | none |
| 32-bit fingerprints, two copies | 8 on disk and 4 on the network, or a second hash | 9.6 GB of disk | yes | no | a hash of every record |
| A hash sum per run, with every boundary in the sequence index | 0.16 in each of 3 block copies and 3 metadata logs | 24 million boundaries: 290 MB in every coordinator and snapshot | no | no | a hash of every record on the receiver's only thread |
| A hash sum per interval | the same | none; it never expires | only a whole interval | no | the same |

The sums looked best at first, because they need no I/O and no pending state. But a sum proves only a range that starts and ends at a stored boundary, and the
benchmark's resends, like an HTTP client's, are cut differently. A run that is partly accepted has no sum for that part either. So sums would be a second mechanism
beside the comparison. They remain the only way to reach back weeks under steady input, and are not built: such a resend is `unverified_duplicate`.

Comparing before the cut would need no pending state. It lost because at 0.1% of resends about one block in seven has one, so every batch would wait for the slowest holder of an original.

## Finding the original

| Option | Cost (calculated) |
|---|---|
| Scan the blocks' runs at each query | 9 million runs per worker for a resend that is 10 minutes old |
| Index every copy as it is stored | 15,000 insertions/s and 135 kB/s of heap per worker, also without resends |
| **Index when asked: own blocks first, replicas and recovered blocks only after a miss, newest first** | a third of that, and nothing without resends |

Workers do not know which of their copies a plan accepted. Sending every holder each plan's exclusions would need a third log, and would miss a holder that is down at the release.
Instead the metadata lists the copies that are *not* originals, which are rare: 32,768 ranges exactly, and older ones by block. A copy that was proven equal is an original too.

A pending record is in no manifest until its verdict, so the ledger, the sinks and `audit reconcile` treat it like an unplanned one and needed no new state.

## Measurements

`tally bench` on `tuvara.json` at half size (1 million records/s, 20,000 sites, 4 workers, 4 million keys, 30 s after 20 s of warm-up). The baseline is the same build
with no pending records and `retained_block_bytes=0`. Each pair ran at the same time, on a shared machine with a load of 35 to 60 on 32 cores. All runs were exact.

| Resends | Baseline, cores | With proof, cores | Increase | Network bytes per record |
|---|---|---|---|---|
| 0.1% | 1.251, 1.282, 1.259 | 1.307, 1.348, 1.315 | 4.5%, 5.1%, 4.4% | +0.02 |
| 4% | 1.310, 1.247, 1.314 | 1.485, 1.437, 1.504 | 13.4%, 15.2%, 14.5% | +1.0 |

After the packed encoding below and explicit `hashCode` methods on the keys, two more pairs against the same baseline gave 2.2% and 3.3% at 0.1% of resends, and 7.5% and 10.5% at 4%,
with 0.7 more network bytes. That build also had other changes, so the gain is not that of these two alone.

These runs are too short for the retention to fill, so no log file was recycled, and the JIT compilers were still busy. The reach of 10 minutes at full size is calculated, not measured.

A first profile put 47 of the coordinators' 226 samples in choosing the next page: every 50 ms tick scanned the pending ranges, although all had a verdict queued. A count now ends that scan.

## Storms

The first version was exact in a storm, but not stable. Each row is one run of the same cluster on the same busy machine; every run was exact and had no reject.

| Load | Version | Leader epochs | Longest stall |
|---|---|---|---|
| Every record resent, and a worker killed | baseline without proof | 1 | 1.4 s |
| | a Protocol Buffers message per range | 31 | 11.5 s |
| | ranges as packed columns, in snapshots, reports and orders | 1 | 2.2 s |
| 60 s of acknowledged records resent at once | the same | 9 | 1.9 s |
| | pages of 0.5 million records instead of 4 million, and 512 KiB of verdicts per cut instead of 2 MiB | 1 | 1.9 s |

A quarter of the first version's samples were in encoding the pending ranges for a snapshot. That delayed the coordinators past the leader timeout of 400 ms, each election dropped the queued verdicts,
and the backlog made the next snapshot larger. In the burst, the leader matched far more records per round than the workers' messages could hold. The last run had decided 56 million resends
when it ended, 33 s after the burst began, while new input was published throughout.

## A rewind beside live input

Cuts take no new blocks once a million ranges are pending, and admission control saw nothing wrong, because every planned batch was punctual. So a fast resender filled the logs, and
live records queued behind it. A local cluster of three workers and 12 partitions got 6 million frames of 5 records, and then all of them again as fast as three clients could send. Another
site sent one record at a time. One run each, on a busy machine; both were exact.

| Version | Longest wait of a live record until it was visible | Until the last resend was acknowledged |
|---|---|---|
| No limit | 108 s | 31 s; the backlog lasted until 139 s |
| The largest resenders get a credit per batch | 5.0 s | 125 s |

Deferring those sites only while the pending ranges exceed a limit was not run: the clients sent up to a million frames a second, so each release would have admitted another half minute of comparing.
A site therefore stays limited until resends have been few for a while. Its own live records share its credit. The first second or two of a rewind are not limited.

## Lost workers

Retained originals were not repaired at first ([they are now](bugs/bug-088-equal-resends-unverified.md)). That would copy up to 40 GiB for each lost worker, to turn a reject into a duplicate only after two more are lost within the hour. With one worker lost, two copies remain, and
`ReusedIdsTest` requires that no resend is unverified after a power loss and a wiped disk.

## Two costs found later

- **Comparisons read the same blocks again.** With 4% of resends, a profile on 8 cores had a sixth of the workers' CPU in comparisons: each round read and scanned nearly every block of the last seconds.
  A cache of scanned blocks, kept for 5 s, took the whole cluster from 3.8 to 3.1 cores on one machine, where 0.1 took 3.2. These were single runs, the first on a saturated machine, and the second also skips length classes without decoding them.
- **A worker's start listed its directory once for every summary file.** That was harmless with a few dozen files, and quadratic once blocks were retained. One simulator run spent over ten minutes in it.
