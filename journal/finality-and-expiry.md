# Finality, expiry and watermark holds

Three inferences gave wrong totals or late records. Each is now a logged fact or a refusal.

## Eviction

A worker cannot tell an evicted key from a new one. Tombstones were limited to 128 KiB per partition, so a reopened total of 105 became 5, and their ranges rejected new keys.

| Option | Result |
|---|---|
| More tombstones | Exact ones cost nearly as much as the keys. Not built. |
| `finalizeWhen` evicts no output; `closeBy` evicts by an increasing bound | Chosen. The bound is a job option, so it is already in every plan, and the upgrade check keeps it increasing. The total is 105. |
| `tally period close` for every job | Not built: it cannot know when a user's period ends. |

A job that freed memory with `finalizeWhen` now grows until it declares `closeBy`.

Keys that earlier releases evicted exist only in the ledger. `tally job seal-keys` sends the ledger's keys through plans, and each partition keeps those that it lacks. Restoring their rows was rejected, because their private fields are gone. The step is not automatic, because a row does not say whether `restartState` evicted it on purpose. Instead, an upgraded cluster refuses to upgrade a job with `finalizeWhen` until the decision is logged. Nothing enforces the step for a predicate that a backward clock jump reopens, or for keys that expired under 0.1.0.

## Expiry

`expireAfter(duration)` reset every private field, and a guard guessed which writes restarted a total. A cumulative counter of 3,500 was billed as 6,500. The job now names the fields. Each field has its own horizon in the state: with one for all, an upgrade that named another field would reset it only in the keys that no sweep had reached. Event-time stamps are offset by 2^56 in the row status, so an upgrade between the clocks expires nothing early and needs no new column.

A first version exempted a key from expiry once `clearState` had made its output final. A model of the 0.3.0 behaviour showed 2,194 differences; `FieldExpiryTest.printedCallKeepsTheResultsOfARunningJob` now compares the two calls.

Expiry by event time evicts nothing. Evicting by the watermark would make a delayed record late, or restart its key.

For a site that its limits refused, expiry stopped for `watermark_max_lag`, and then only that site's keys were kept, until memory grew or another site used them. Stopping expiry time without a limit was the first idea, but that clock also ends idle streams, so one site would have kept every window open. The plan now logs a pause that applies only to keys. The cost: a site that is limited for long lets the state of a job with plan-time expiry reach `state_memory_full`.

## Lost fields

`clearState` restarted a private total: 30 for 130, and 0 for 50 if the key had no output. A counter that the unnamed expiry had reset was billed again even after the job named its fields: 250 for 150.

Refusing `clearState()` at submission would need another bytecode analysis, since the pipeline does not show the call, and would help neither a running job nor a key that has already expired. `clearState(fields...)` has the same gaps. So the row's status records the loss, as it already did for keys with output, and the pipeline declares the fields that may restart. One rule then covers both cases, with no guess about what a function computes. The costs: a session job must add one line, and until then a cleared key without output keeps a row. The status has one bit, so all undeclared fields count as lost together.

## A running job whose expiry names no field

It kept the results of 0.3.0: 250 for the counters 100 and 150, and 150 for 50 if the key had no output.

| Option for plans of version 4 | Result |
|---|---|
| Ignore the expiry | The counter is right, but a session job silently gets other results. |
| Reset the fields, record the loss and reject | No wrong total, but the value that would bill the reject is destroyed. |
| Plan no record until the job is upgraded | It also stops the keys that never expire, and the stored horizon still evicts afterwards. |
| Leave the row unchanged, and reset it inside the call's undo scope | Chosen. A call that depends on the reset is rejected, which restores the values. The upgrade then decides for each field: 150 and 50. |

The costs: a session job gets rejects until it names its fields, and its keys without output stay in memory. Tests of the frozen overwrite guard now run plan version 3.

**A key without output that an earlier release evicted is undecidable.** Take a job that bills a counter's increases above 100. In history A, key *k* reports 100 and expires. In history B, another key of the same partition does so, with the same record id. Neither has output, so the ledger has no row or reject. Manifests hold only ids, counts and hashes. Once a later checkpoint is released, the block and the older images are deleted, and the ledger's merge drops the changes. What remains differs at most in fixed-size hashes, and there are more possible sets of evicted keys and counters than hash values. Now *k* reports 150: A needs 50 and B needs 150, so no function of the stored data bills both correctly. Rejecting in A means rejecting in B, that is, the first record of every new key for ever. Only the source's records can decide.

## Holds

A sender's report lived in the leader's memory and ended after a timeout. A hold is now an entry of the source registry. `send` logs an event time, which needs no reports; Kafka does not know the times of unread messages, so its entry makes every leader await its reports. The cost is two published batches per send, in jobs with windows only.

`send` used to end its hold under memory pressure. It now refuses first, and runs the job's steps for the estimate. Sorting a stream in random order fully was rejected: each row would open a sequence gap.

## Determinism

`ThreadCounterAnalysis` is deleted, and the other bytecode analyses are frozen: a list in a `ThreadLocal` already evaded it, and the question is undecidable.

## Later corrections

| Case | Before | Change |
|---|---|---|
| A key without output is finalized and reopened. | It was evicted with its last counter value: 1,050 was billed for 50. | `finalizeWhen` evicts no key. |
| An upgrade lowers `min_event_time`, and one row is valid under the old value too. | `send` logged no hold: 425,772 of 600,001 rows were late. | Any row before the configured value needs a hold. |
| `send --assign-ids` waits for a stopped ledger. | Its key expired: a count of 1 for 2. | Expiry time stops while an earlier allocation's registry change is unpublished. A pause only for keys would log an extra batch after each change. |
| The worker that deferred a site is killed. | Its key expired: 1 for 11. | The pause outlasts the last report, and a change of leader, by the longest retry delay. A deferral that was never logged is not covered. |

A file that spans no more than the lateness still gets no hold, so the rest of an interrupted one can be late like any delayed record. With a hold, it would instead be late after an outage of the leader, during which the workers now acknowledge it.

With `final-key-is-evicted`, the model's comparison fails before `EvictedKeysNeverRestart` can. When both the engine and the model accepted closed keys, that invariant failed in 4 of 4 seeds.

## Replaced tests

| Before | Now |
|---|---|
| `private_total_restarts.py` | `expiry_names_its_fields.py`: the same totals, a cumulative counter, and both refusals |
| `reopened_key_restarts.py` | `reopened_key_continues.py`, which no longer accepts a reject |
| `limited_site_shifts_expiry.py` | `limited_site_keeps_sessions.py`: 1 and 61 by event time; no early reset by plan time |
| `unordered_file_exceeds_hold.py` | `unordered_file_is_refused.py`: the same file is refused with no row sent, and billed in full once sorted |
| `send_without_watermark_hold.py`, `WatermarkHoldTest` | `send_holds_watermark.py`, which also kills `send` and the leader; `WatermarkHoldsTest` |
| `backfill_by_stream_is_late.py`, `misdated_record_closes_windows.py`, `hidden_counter_publishes.py` | The same triggers assert the documented behaviour. |
| Expected failures in `FinalTotalsTest` | They assert continued totals. Its tombstone tests are `StoredTombstonesTest`. |
| Two in `EarlierPlanVersionsTest` | They seal the keys first. The case without that step remains an expected failure. |
| `SourceBacklogsTest.waitsForASourceThatDiesWithAShortBacklog` | Its source is registered. |
| `WaitingSitesTest`, `ThreadCounterAnalysisTest` | Deleted with their classes. |
| `Version2ReplayTest` | `StoredPlanReplayTest`, with three hashes that the build of 0.3.0 computed. |
| `ClockFaultsTest.raisesAnAlarmIfEveryNodeStartsWithTheSameWrongClock` | The same trigger asserts the documented rejects and the recovery. |
