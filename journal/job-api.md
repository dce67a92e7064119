# The job API and job versions

Jobs are written against row views over primitive columns, and everything that can change (code, options, closed periods, lookup tables) is part of a batch's plan, so a replay needs nothing else.

## Rows, not objects

The built-in job may take no shortcut, and no object may be created per record. That rules out Jet-style streams of user objects. A function receives a movable view and names fields by constant: `row.getLong(UPLINK_BYTES)`.

| field lookup | map stage of a job with a filter and a `map`, ns per record |
|---|---|
| linear search by identity; filtered records tracked in a bit set | 81, 86 |
| one hash probe; filtered records found by a merge, and `map` with its own loop (`d994b63`) | 67, 65 |

The reduce stage of that job did not change (185 and 198 against 198 and 199). Not caching the row's page in the state view, which saves a G1 write barrier, gained about 4 ns, which is within the noise.

### Whole-system cost

`tally bench` with the Tuvara traffic (2 million records/s, 40,000 sites), 24 million subscribers in 267 partitions so that a partition has its usual size, 40 s measured. Each of three 8-core VMs ran all four jobs, in rotated order. The VMs differ by 1.45× on the same job, so only ratios within a column mean anything. All twelve runs were exact.

| records per CPU-second (CPU relative to `usage-totals`) | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| `usage-totals` | 673,000 | 649,000 | 945,000 |
| `period-totals`, 3 rating groups, 72 million keys | 549,000 (1.23) | 481,000 (1.35) | 719,000 (1.31) |
| per-record functions, long keys | 568,000 (1.19) | 563,000 (1.15) | 721,000 (1.31) |
| per-record functions, string keys | 337,000 (2.00) | 344,000 (1.89) | 472,000 (2.00) |

Visible p99 was 1.2 to 1.6 s, except for the string job on VMs 1 and 2, where it needed nearly 6 of the 8 cores beside the feed and fell 53 and 65 s behind. `period-totals` was not run with 90 million subscribers, whose 270 million keys take 17 GB in the workers and again in the ledger. One full-size run of the long-key job collided with another large run, exhausted the machine's memory, and stayed exact with a visible p99 of 120 s; it says nothing about cost.

## Closing a period is an upgrade

I first sketched run-time parameters that functions would read for each record, with their own commands and a rule to keep the closing date from moving back. Passing options to `definePipeline` is simpler and faster. A change of options is then a new job version, like a change of code, and functions close over constants. `tally period close` sets `closed_through`, and the job's own `checkParameterChange` refuses to lower it.

An upgrade names the version that it follows, and the metadata log accepts it only on top of that one. So the checks that ran before it was submitted cannot be invalidated by a concurrent command.

Workers fetch a version's JAR from the leader by hash. Putting it in the batch header would copy it into every manifest, and asking operators to copy files would break a replay on a wiped worker. Version 0 comes from the configuration, where rebuilding the JAR in place would silently change a replay, so cluster creation copies it and the data directories record its hash.

## Adjustments need a key field

The ledger stores the latest row of each key, so a late record cannot touch a closed period's key. `adjustment_batch` is a fourth key field: 0 for the period's own row, else the batch. One running adjustment row per period would keep its state in the workers forever, and an invoice could not tell which part it had already billed.

## Eviction is a sweep

Whether a key is expired or closed is decided when a record arrives, so results do not depend on when memory is freed. A cursor that is part of the state then visits a share of the table per batch. The first budget, 4,096 rows or a sixteenth, put 4.1 million final rows into the batch that closed a period of 9 million keys. It is now 1,024 rows, or a sixty-fourth plus the rows that the batch touched.

In that trial (3 workers, busy machine) 6 million cycle days loaded in 25 s, one 4 MiB chunk per batch. After the close, a wiped ledger was rebuilt with all 12,000,003 rows, and the start command took 50 s.

## Watermark

| option | problem |
|---|---|
| plan time minus a delay | Every record of a backfill or a replayed file is late. |
| the minimum over all sites | One silent site of 40,000 holds every window open. |
| the maximum event time | One wrong clock closes every window. |
| the maximum, capped at plan time (chosen) | A site that was away for longer than the allowed lateness has its records rejected, visibly. |

The coordinator derives it from the runs that it already has, so it costs nothing per record.

## Lookup tables

A cycle day for each of 90 million subscribers is too large to send to every map task, and map tasks keep no state. The table is partitioned with the state, the shuffle moves in front of the join, and checkpoints include it. The cost is the rule that a job's key starts with the table's key.

## Nondeterminism

Running a function twice in a row almost never catches a clock, so the bytecode is scanned before a job is accepted. The scan misses a mutable counter, which the second run on a sampled row does catch.

My first plan was to fail the task on a mismatch. But a plan fixes its job version, so that would stop the cluster for good on the first batch. Rejecting the sampled record names the step and leaves time for an upgrade. For the same reason the scan refuses a class that cannot be loaded. Still open: a batch that is stuck on a hash conflict or on a function's `Error` cannot be rerun with corrected code.

## What the simulator found

Half of the random seeds run `period-totals` or a windowed job, with an operator who loads tables, closes periods and upgrades code, against a second implementation. The first 200 seeds passed, with 506 upgrades planned, 157 refused and 1,236 JAR fetches. Writing the model did expose one flaw: a key that changed and became final in one batch was listed twice among that batch's rows, so a reader could have taken an adjustment twice.

## `period-totals` on the full workload

At `94e414a`, `period-totals.json` (90 million subscribers, three rating groups, 60 s) ran beside `tuvara.json` on one 32-core
machine: 4.14 against 3.25 cores, 1.27×, both exact, visible p99 1,456 ms, 18 GB resident. One run each. The sweep sends each
subscriber once, so the state held far fewer than the 270 million possible keys.
