# One outcome per record, and one behaviour per JAR

Reviews of 0.1 found jobs that gave wrong totals while the audit balanced. Each fix changes results, so each is selected by the batch's `plan_version` (`PlanRules`). `Version1ReplayTest` pins hashes that the 0.1.0 build computed. No option below was benchmarked against another; they were compared by what they get wrong.

## Lookup tables

A job that charges 3 for each of 10 units billed 0 before the first load, and 0 after an upgrade without the join and a rollback. A load without `--merge` replaced 20,000 rows by 1.

- **Telling a 0.1 JAR from a new one.** A manifest entry would depend on the user's build. Instead 0.1's descriptor of `LookupTable.of` stays as a fixed-arity method with the old defaults, and the same source now compiles to a new variable-arity overload without them.
- **Knowing that a table is loaded.** A flag in the checkpoint fails, because a 0.1 checkpoint cannot tell an unloaded table from a partition without rows. The plan's header names the loaded tables, which also lets the map stage reject whole records.
- **Upgrades.** Refusing one that stops joining a table would break a documented use. The table is kept, and the log keeps its fields to check a later join.
- **Row counts.** The log cannot know the count after a merge, and the coordinators do not hold the rows, so the shrink check and the export ask the workers.

## Records with rows in several partitions

One late record of ten words gave "billed -8, rejected 10": each rejecting partition subtracted the record.

| option | why not |
|---|---|
| All partitions vote before any applies its rows | Replaying one partition would need the others' state at that batch. |
| The first row's partition decides alone | A record whose first row is filtered and whose others are billed would count as filtered. |
| A correction applies only to the rejecting partition | An edit that moves a row to another partition would lose it in silence. |

Chosen: what the plan alone decides (late, table not loaded) is rejected whole before the shuffle. Reducers list their part of any other split record, and the ledger settles it once. At first only the first row's shard settled, which missed other shards' parts; see below.

With one of two sites 11 s behind, 252,989 of 1,631,870 sliding-window rows were wrong, and no record was rejected. Rejecting such a record whole would make its open windows wrong too, so it counts in those and is listed.

## Expiry

A key with 100 that expired and then received 5 showed 5. Adding in the ledger would break its last-write-wins contract and reseeding. A tombstone would reject a returning subscriber for ever, and still grow with the keys. So `expireAfter` keeps output fields, at the cost of their memory, and `restartAfter` states the old behaviour.

After an upgrade from 1 h to 24 h, a key's count was 1 or 2, depending on whether a sweep had run. The state now has a horizon that never moves back.

`finalizeWhen` had the same fault for a late record of a closed period. Remembering finalized keys would defeat its purpose, but a predicate that reads only key fields needs no memory:
it is tested on each input row, and a match is rejected. A predicate on the state cannot be tested without the state, and "balance at most 0" matches an empty one, so such
keys at first still restarted, as after `clearState`; see below.

## Class loading and JVM-dependent functions

One JAR with a `ServiceLoader` provider billed 30 as version 0 and 10 as an upgrade. Twelve calls priced by iterating `Map.of` were published as ten at 2 cents and two at 15.

- A loader that hides all of the node's libraries would break JARs that rely on them. Falling back per class could mix two versions of a library, so the fallback is per package.
- Refusing every `Map.of` would refuse lookups, its usual use. A data-flow analysis refuses only iteration. It does not run on installed code, which would keep an upgraded cluster from starting.
- Mapping whole ranges twice needs the leader and misses keyed functions. Workers exchange samples of 256 records instead, outside the path of publication.

## Memory and rejects in a reducer

A section of 300,000 rows with 60 sliding windows retained 1.45 GB. Applied in slices of 16,384 window rows, it allocates under 64 MB (`ReduceTaskTest`). A map task's memory still grows with what `flatMap` emits.

A run with 1.9 million late records took 72 s of CPU instead of 22, because a range was decoded once per rejecting partition and again after each 500 ms. Late records are now rejected in the map stage, a lookup decodes its range once, and retries back off. The cost of a fully rejected batch has not been measured since.

## Totals after `clearState` and a predicate on state

Both let the key leave, so 100 and a later 5 showed 5. The options were compared by what they get wrong:

| option | why not |
|---|---|
| Keep the output and continue it, as expiry does | A session job of 0.1 that sums into an output field would add its sessions up, in silence. |
| Reject every later record | An alert job that only overwrites its output was right under 0.1, and would stop working. |
| Refuse new code that calls them | Installed jobs keep the fault. |

Chosen: the key stays, and a record is rejected exactly when the two readings differ, because it reads an output field. A predicate on state is tested on the stored
row before a batch first changes it. The price is the memory of those keys; `restartState` and `restartWhen` state the old behaviour.

## Split records on several shards

On three shards, `audit reconcile` counted 4 of 6 records as billed while the ledger was empty. Whether any part is rejected, or all are filtered, is not a sum over shards, so someone must see all parts.

| option | why not |
|---|---|
| Shards ask each other while they record the batch | One shard's audit trail would wait for another's row history, which may be gone. |
| Store the parts and settle them at each read | The counters are cumulative and outlive the batches. |

Chosen: shards report the parts with their control totals, the leader settles them on a compute thread, and the publish intent logs the result, so a batch that is published again has the same.
It is a few bytes per site and at most a bit per record. The parts themselves cross the network in every status while their batch is next; that cost has not been measured.

Batches of 0.1 keep their wrong counts. Only the rejects show how often a record was subtracted, and 0.1 deleted them with the audit trail while the sums stayed.
