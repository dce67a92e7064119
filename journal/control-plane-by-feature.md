# The control plane by feature

## Problem

Every feature passed through `Metadata`, `Leader`, `Coordinator`, the worker's `Executor` and `execution.proto`. Between 0.1 and 0.3, 96 of the 282 commits to the
coordinator or the worker changed one of them.

## Options

| Option | Assessment |
|---|---|
| A common `Feature` interface, and a loop over registered features | Not built. The features share few methods, and the order across them matters: an allocation writes the timeline, then the times, then the commands into its header. A loop would hide that order. |
| One top-level package per feature, with its state and its controller | Not built. `Metadata` needs every state and every controller needs `Metadata`, so each feature would be in a package cycle. |
| One package per feature in each layer, and dispatchers that list them | Chosen. The layers are `metadata`, `leader` and `service`, and each depends only on the earlier ones. |

| File | Lines | Public methods | Fields |
|---|---|---|---|
| `Metadata` | 627 → 419 | 37 → 29 | 21 → 11 |
| `Coordinator` | 461 → 245 | 35 → 22 | 11 → 15 |
| `Leader` | 449 → 391 | 32 → 19 | 24 → 25 |
| `Executor` | 403 → 298, and 152 in `PollDispatcher` | 2 → 6 | 30 → 20 |

The second figures are those of commit f7514703, and include two new features, the source registry and the log copy. `Leader` shrank least: it already was mostly a list of
controllers and policies. `Metadata` keeps forwarding its most used getters, such as `getPlannedBatch`.

The cost is visibility: about 70 members that were package-private are now public. `ArchitectureTest` still forbids a policy to call a method that changes the metadata.

## Checks

`bin/simulate --count 8 --hashes` printed the same hashes before and after each move. One order changed: a worker now applies the executor's whole part of a poll
before the membership, health and admission parts, where they were interleaved. Four planted-bug patches follow their code into `PlanState` and `AcceptedIdState`.

## What stayed

- The worker's comparison of resends stays in `worker.storage`, because it reads the block store's package-private indexes.
- `Retention.archivedBatch` means the batch that the audit replicas have. The first renaming changed it, but it belongs to the sink interface that users implement.
- `SequenceIndex` and `AuditState` stay two classes. Both keep their older ids in `PackedIdSet`, but their recent ids differ for stored data: the plans of 0.1 need an event time per
  interval, and the audit trail's runs are encoded against the order of its stream dictionary.
  The three plain maps of intervals per stream, in the exporter, a resolution's corrected ids and `RepeatedCorrections`, became one `RecordIdSet`.

## Vocabulary

| Before | After | Names that stay, because programs or stored data use them |
|---|---|---|
| a shard's holder, hot copy | primary, standby | `ledger_copy_missing`, the metrics |
| seed, reseed | bootstrap, rebuild | `Sink.seedPartition`, `SinkState.reseeding`, `seed-view-SHARD`, SQL columns, the metrics |
| history, for a branch of the metadata log | timeline | `history_number`, `/v1/history`, the alarms, the worker's file |
| archive | audit replica | `Retention.archivedBatch` |
| verdict | comparison result | |
| screening | isolated run | `screening_unavailable`, the metric |
| opening | new sequence interval | the settings, the alarm and the metric |
| `Suspicion`, `BatchTimeline` | `DegradationBackoff`, `BatchTiming` | |

The renames replaced whole words of identifiers in listed files. A first attempt compiled, but had also renamed `randomSeed` and the holders of audit pages: only reading the list of
changed names showed that. `cut_time` stays, since it is a documented field of manifests.
