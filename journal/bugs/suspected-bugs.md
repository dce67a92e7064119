# Verdicts on suspected bugs

Model-run readings of the manual and of this journal at cb435ba5 numbered what each admitted ("docs N" and "journal N"). Independent, model-run tests of each area left further leads. This is what became of them, on real processes unless a row says otherwise. "Limit" marks a missing feature or a bound that the manual states. The README lists the open bugs that have been reproduced.

| Source | Suspicion | Verdict | Evidence |
|---|---|---|---|
| docs 11, journal 23 | The id index grows for ever | open | By reading: exact deduplication of any later resend must remember every stream. Alarms at 32% and 40% of the heap; the limit there lowers the rate and is no hard bound. |
| docs 12 | Final rows are never deleted, and fill the coordinators' disks | limit | With 200 MB disks, `disk_space_low` was raised throughout, and all three coordinators exited; in a second run, the ledger raised `ledger_storage_failing`. Reads stopped and input continued. After larger disks and a start, all 1.5 million rows were exported, with the right sum. There is no archive or erasure |
| docs 13 | Expired keys with output stay, so key churn fills the heap | a limit | With 3 heaps of 176 MiB, `state_memory_full` refused input after 290,000 keys; all were billed and no worker failed. Larger heaps, one restart at a time, ended it, and the first key's total continued. Dropping the keys would restart totals |
| docs 14 | A partition's output for one batch can exceed the heap | partly fixed, open | 100,000 computed strings that jump from 2 to 30,000 bytes stalled their batch under `job_error` for the 45 s observed, with no exit. [Fixed](bug-sudden-expansion.md) for `withString` outside the key; open for the others (known-bugs/sudden_expansion.py). Not reproduced for rejects: 513 million records of one key with invalid times, on 512 MiB heaps |
| docs 15 | `manifest_invalid` stops publication for good | not reproduced | Runs and resends that end at sequence 2^63-1 were billed exactly, and ids out of range got 400. By reading, frames and `max_batch_records` keep each run within the check's bounds, so it takes a defect; `export-records` is the way out |
| docs 16, bug 30 | Batches of a nondeterministic job are published if the scan and the sample miss it | partly fixed, open | A counter in a `ThreadLocal` is [now refused](bug-030-scan-misses-shared-state.md); a list in one is not (regressions/hidden_counter_publishes.py). Determinism is undecidable. The gate's three timeouts: by reading, unchanged |
| docs 18 | A resend whose original is gone cannot be verified | open | The causes within the retention are fixed ([bug 88](bug-088-equal-resends-unverified.md)). Beyond it, by reading: nothing is left to compare with on a finite disk; the record stays an open reject. |
| docs 20, docs 49, journal 4 | Reject counter, conflict alarm, damage in a log's last group | partly fixed, open | [bug 96](bug-096-alarms-and-counters.md). Damage to the last write before a crash is still not counted |
| docs 21 | `audit reconcile` keeps 0.1's wrong counts for a `flatMap` record that several partitions rejected | open | By reading, 0.1.0 stored only sums and deleted the rejects, so they [cannot be recounted](bug-keys-removed-by-earlier-releases.md). Totals are right. The command now explains a negative count; a low positive one cannot be recognized. `EarlierPlanVersionsTest` shows the sums |
| docs 22 | A Kafka rewind over a message that 0.1 rejected and the user corrected | fixed, with a remainder | A new group billed 1,000 for 500; now 500, also with a registry prefix. [entry](bug-kafka-rewind-across-upgrade.md). Ran it: a correction sent only after the reread still counts twice (README). A group taken over by cb435ba5 uses the same code; not run. |
| docs 23 | A 0.1 JAR joins an absent key as 0, and keys that 0.1 expired restart | the first refuted, the second open | Both seen on a cluster upgraded from 0.1 (rate 0; count 1, not 2). The first is specified. For the second, [no fix was built](bug-keys-removed-by-earlier-releases.md) |
| docs 24, journal 5 | An unclean election is missed at a transaction marker | refuted | Three brokers; committed and aborted last transaction, stopped and running source: reread from 0, totals exact (3 runs). |
| docs 24, journal 5 | A topic recreated behind a broker with stale metadata bills twice | not reproduced | One of two brokers cut from the controller; 10 sources, running or started during the cut: exact, each with the alarm. By reading it needs the admin client on the stale broker and the consumer on the other, which was not forced. |
| docs 24, journal 5 | A recreated topic raises no alarm without the state directory | fixed | [entry](bug-kafka-recreated-topic-without-state.md) |
| docs 25 | `--missing-ids=offset` bills a producer's retry twice; `--allow-compaction` loses keyed messages | open, by design | By reading. Both are refused by default, and the options say what is lost. A retry without an id equals a second event; Kafka compacts before the source reads. |
| docs 26 | Sending past a failed future moves the cursor | fixed | Cursor 3 after send 2 failed. [entry](bug-repeated-send-and-passed-cursor.md) |
| docs 26 | A spool directory deleted whole looks new | open, no fix possible | Ran it: empty cursor, no loss reported. All of the client's state is in it, so it equals a first start. README "Limits". |
| docs 27 | Repeating sendRecords after a timeout or close bills twice | open, no fix possible | Billed 2 for 1, in Java and Python. [entry](bug-repeated-send-and-passed-cursor.md). A repetition cannot be told from equal new usage: keeping the ids dropped 9 of 10 new records, and was reverted. regressions/repeated_call_bills_twice.py |
| docs 28 | `ledger follow --cursor` through a filter skips rows | fixed for shell pipelines | The copy had 2 of 5 batches; now refused. [entry](bug-follow-cursor-behind-filter.md). A direct reader that buffers or forwards (ssh) cannot be seen: a pipe has no acknowledgement. |
| docs 29 | A partly counted record cannot be corrected exactly | refuted as a silent wrong total | 20,000 split records on processes: totals and audit exact. The correction stays manual; --bill-anyway not run |
| docs 31 | `period close` does not wait for acknowledged records | fixed | [entry](bug-close-overtakes-acknowledged-records.md). Records that are still in Kafka are unacknowledged, and count once as adjustments. |
| docs 32 | Damaged manifests with data_checksums off; gaps in tally.manifests | fixed | 70,472 for 4,936; 6,170 for 51,828. [entry](bug-postgresql-damaged-manifests.md) |
| docs 33 | A spreadsheet drops zeros or rounds ids of a reject export | fixed | LibreOffice billed another key; ids cut to 15 digits billed twice. [entry](bug-spreadsheet-changes-corrections.md). Ordinary input files and older exports have no original to compare with. |
| docs 34 | `audit record` cannot name the batch after manifests expire | refuted | As a wrong answer: with ledger_audit_bytes=0 and 3,000 batches it exits 1 with "was accepted and is not an open reject; its outcome is past the audit retention". The retention limit stays |
| docs 35, journal 3 | Bit rot under a running worker leaves `fully_replicated` true, and the next discarded disk loses data | open | Real processes: no loss with three workers, or with the ledger intact; with two workers and the only ledger node emptied, `checkpoint_missing`, and the old directories restore all totals. No loss after `tally cluster scrub`, but damage can follow any check. [entry](bug-lost-unplanned-block-no-alarm.md) |
| docs 35 | Losing all copies of an unplanned block raises no alarm | fixed | For a leader that saw the block; simulated leader only. [entry](bug-lost-unplanned-block-no-alarm.md) |
| docs 37 | After a full restart, input waits for a majority of the coordinators | open | It needs no leader, but that majority and a copy of each shard must answer, to rule out a partial restore. [bug 46](bug-046-restored-workers-acknowledge.md) |
| docs 39, journal 20 | On Java 20 and later, an endless job call keeps a core busy | partly fixed, open | [Fixed for the job's own code](bug-endless-call-on-java-20.md), by a unit test on Java 25; open for loops inside the JDK. An allocating thread was not tried |
| docs 40, journal 33 | Valid records are rejected as `output_limit` or as poison | open | After a sudden rise in `flatMap` output, 257,992 of 300,000 became open rejects; none was lost (known-bugs/sudden_expansion.py). [A higher limit stalled the batch](bug-sudden-expansion.md). A finite call over 100 ms after three poison calls: a rule in docs/job-api.md, not run |
| docs 41, journal 22 | A ledger that takes over 1 s a batch throttles input on idle nodes | fixed | [Entry](bug-slow-ledger-throttles-input.md). Its second part, one limited site holding a gateway's others, is a limit in docs/client.md; not run. Nor was a cold start on 2 CPUs |
| docs 42, journal 39 | On a local cluster, every user of the machine can send and read | limit | True, but a limit that docs/security.md states; TLS prevents it |
| docs 43, journal 38 | Certificates cannot rotate with overlap; a node that was down accepts a revoked credential | limit | Stated limits. Old and new credentials both worked; `revoke` ended both, and one issued afterwards worked. A restarted worker acknowledged the revoked site while the coordinator was paused, and for three requests after it resumed; then 401. Renewal by restart and a new authority: by reading |
| docs 44 | A remote PostgreSQL is not authenticated by default | fixed for TLS clusters | By reading, with a unit test. [entry](bug-postgresql-unauthenticated-server.md) |
| docs 46 to 48 | False statements of the dashboard | fixed | Chromium on real clusters, also with TLS. No links to other coordinators were added. [bug 98](bug-098-dashboard-false-statements.md) |
| docs 50 | No start without `sun.misc.Unsafe`; no `TCP_USER_TIMEOUT` without epoll | limit | A limit: Java 25 runs by default, and fails at once only with `--sun-misc-unsafe-memory-access=deny`; docs/operations.md now says so. With native transport off, billing resumed 0.4 s after the ledger's route had been blackholed for 60 s |
| docs 51 | Rows damaged in a worker's memory after hashing are published | open | By reading only: the ledger does not recompute output_hash. Faulty memory is outside the fault model, and damage before hashing would pass such a check too. No cheap check closes it: the hash covers input that the ledger never sees, and large commits omit their rows |
| journal 12 | A wrong changelog difference is served until the next digest | open, not reproduced | Two model checks on processes with faults, 118 batches: 0 differences. By reading, it needs faulty memory or an unknown defect; a digest for each batch would read the whole state on the worker and on the shard, so none was added |
| journal 13, bug-042 | PostgreSQL resumed from a VM snapshot, or an unknown copy, shows old totals | open | A standby that the ledger never saw is [reproduced](bug-042-former-primary.md). The snapshot is by reading. Everything that a query can see, the clock included, equals a moment at which the answer was right. README. |
| journal 14 | restartAfter restarts a key early in a ledger outage | refuted | One run: 15 s restartAfter, gaps of 11 to 14 s, ledger down for 40 s: all 50 counts exact |
| journal 15 | Correction ids of two streams collide in batches of 0.1 | fixed | Reproduced by a real upgrade: one correction closed both rejects. Both now stay open; the ids still collide. [entry](bug-shared-correction-ids.md) |
| journal 15 | Correction ids collide for sequences from 2^38 | open | By reading: needs 64 bits of hashes to agree; no derivation from 126 to 102 bits avoids it. |
| journal 17 | Output over 2 GB for one partition or worker never publishes | not tried | By reading it holds, and docs/job-api.md states it. Small heaps stall earlier; see docs 14 |
| journal 19 | Heaps are exhausted despite admission | open (partly fixed) | A backlog's new keys: [entry](bug-outage-backlog-exceeds-state-limit.md). Computed strings: open, see docs 14. A burst of keys: [entry](bug-new-keys-exhaust-workers.md). With heaps of 160, 500 and 500 MiB, none was exhausted, also while a large one was down. The small one kept `state_memory_full` raised although the others had room, until its heap was raised |
| journal 24 | Poison records in nearly every batch miss the liveness limit | fixed | Simulator only; [entry](bug-replans-wait-for-polls.md). The real-process figure (1,000 poison records in 171 s) was not remeasured. |
| journal 25 | `fully_replicated` never comes while replicas keep refusing blocks | refuted | Reproduces in the simulator, but the status is right and comes once input pauses; `cluster restart` would wait under such load (by reading). [entry](../loosened-checks.md) |
| journal 26 | Waiting sites fill the host's TCP memory | not tried | Needs 40,000 sites in overload, and would affect everything on the host |
| journal 27 | A resend over gaps causes elections | refuted | One run of 40,000 sites and 13.2 million records on real processes, on a busy machine: one epoch, exact counts. The journal saw elections in only some runs, so this is weak evidence. |
| journal 27 | More elections at 300 workers | not tried |  |
| journal 28 | Needless shard moves at 20 million records/s | not tried | Needs six machines. By reading, a node on a slow link still takes its shard back, at growing intervals |
| journal 30 | Lookups collapse at 1,000 a second beside scans | not tried | Needs 30 million keys in a partition and idle cores; docs/ledger.md states the limit |
| journal 31 | Health checks cannot see a hung compute pool | not tried | No way found to hang only the pool of an unchanged process. Three endless calls on two compute threads did not stop billing |
| journal 32 | A site that picks two paused workers waits 30 s | limit | True, but a limit that docs/client.md states: 1 of 10 sends took 34 s with two of four workers paused, and all were acknowledged. client-failover.md shows the handshake storm that it prevents. The 8.8 s after a machine's loss was not tried |
| journal 34 | Disks damaged in turn make resends unverified (seed 100600013) | fixed | By bug 88's repair; ReusedIdsTest fails without it. Simulator only. |
| journal 36 | A backfill sent stream by stream goes late | open | regressions/backfill_by_stream_is_late.py: 47 late rejects; none in the control. [No fix is possible](bug-backfill-by-stream.md) |
| journal 37 | `audit record` cannot tell billed from filtered | refuted | By reading, as a wrong answer: it says `billed_or_filtered`. Its other two parts are docs 21 and bug 91 |
| journal 39 | Lean workers do not relocate the class archive | limit | By reading, a [deliberate trade-off](../class-data-archive.md) that breaks no promise |
| journal 40 | A flood of site ids starves honest sites | fixed | For sites that have sent before (GapRateLimiterTest; [entry](bug-site-ids-exhaust-ledger.md)). A site that never sent cannot be told from an invented one. |
| journal 41 | With hundreds of workers, a slow disk delays output for over the promised 5 s | not tried | Plausible by reading: from 250 workers, the probe interval and the slow threshold are 2 s each |
| journal 42 | A leader with a broken link is elected again and again | fixed | simulator: seed 27 of 150, re-elected twice; [entry](bug-leader-with-broken-link.md) |
| journal 43 | `cluster status` exceeds 3 s on a loaded machine | refuted | Not reproduced: 1.5 to 2.9 s in 20 runs with two paused nodes, at load 92 to 129 on 32 cores |
| journal 44 | Few seeds ran after the last fix | open | Each run of a few thousand new seeds has still found a stall or a wrong check. |
| journal 45 | Races, TLS, real files, Kafka and PostgreSQL are never simulated | open | Still true of the simulator. Independent, model-run tests ran each on real processes, with partitions, full disks and power losses under a spool. |
| journal 46, 47 | Some protocols have no model check, and some rules only scripted tests | not tried |  |
| journal 48 | Loosened checks of the watermark, removed workers and unverified duplicates | partly fixed | All three are stricter. An overflowed frame index, or a block that a limited worker deleted too early, still excuses an unverified duplicate. [entry](../loosened-checks.md) |
| journal 49 | Checks changed after failing seeds | fixed | Two tightened, one right. [entry](../loosened-checks.md) |
| journal 50 | Narrowed faults hide bugs | refuted | By reading; [entry](../loosened-checks.md) |
| journal 51 | The long soak and 300 machines ran only on 0.1 | not tried |  |
| journal 52 | Kafka with several brokers, SASL or TLS, and three large cases were never run | refuted for Kafka | Three brokers with SASL_SSL and transactions were exact under kills and pauses. A recount of 3.8 million rejects (78 MB, `reject_budget_full`) was exact within a second of the dismissal (3 runs). The default budget and a scan of 90 million keys were not tried. |
| a2cd9c77 | The 5 s stall of deposesLeaderThatLosesLargePackets[2] | open | 150 seeds passed before the fix; the sibling scenario had the same stall from journal 42, so probably fixed; a2cd9c77 was not rerun |
| audit index | Its heap limit shortens the archive with no alarm | fixed | `audit_heap_low` seen after 3,815 batches; [entry](bug-heap-shortens-audit-trail.md) |
| billing lead | Very many final rows in a partition crash the ledger | fixed | [entry](bug-final-rows-exhaust-ledger.md). With 400 MiB, the export ended the node at 10 million rows and it exited again at 12 million; now 24 million are exported. Not covered: the PostgreSQL sink, and a hot copy's seed still holds a partition's stored rows |
| billing lead | `audit record` exceeds its read timeout | fixed | [entry](bug-audit-record-times-out.md). 150 million rejects on a slowed JVM: timeout before, the right answer after 121 s now |
| bug 22 | A subscriber is billed while its cycle day is changed, deleted or added | fixed | [bug 22](bug-022-cycle-day-periods.md); also for closed periods, on real processes |
| bug 34 | State expires while only one site is refused | partly fixed, open | The site's count was 1 instead of 121, and beyond `watermark_max_lag` 1 instead of 61; both are right now. Other sites' sessions are prolonged (the former script `limited_site_shifts_expiry.py`), and a memory alarm still expires the keys. [bug 34](bug-034-refused-input-expires-state.md) |
| bug 52 | A relocated copy's blocks are billed by the original | refuted | 0 connections, exact totals |
| bug 54 | A revocation is lost if all data is restored and hosts/ is not installed again | open | by reading: no node then has it; both scripts of 54 pass |
| bug 81 | Restart or stop acts on the wrong cluster, or hangs | refuted | its three scripts pass; the journal leaves nothing open; systemd not tried |
| bug 88, storage lead | A lost worker's originals are not repaired at the retention limit; the capacity is 0 before the first maintenance | fixed | [bug 88](bug-088-equal-resends-unverified.md), in a unit test. The second is refuted by reading: the capacity starts at `retained_block_bytes`. One simulated copy right after a restart kept the originals |
| bugs 89, 93, 97 and 99, remainders | A power loss resends acknowledged frames; imitated corrections; a first connection waits for its lookup; U+FFFD in CSV | limit | By reading: each is a resend, a delay or a refusal that names its cause |
| bug 91, remainder | A returning copy whose later rejects differ may hold a carried reject twice | partly fixed | Reproduced on the simulated ledger. It is counted once, but still listed twice; [bug 91](bug-091-returning-copy-doubles-rejects.md) |
| bug 92, remainder | A hot copy that starts late loses its row history to an emptied holder | partly fixed, open | Reproduced, then 200 on real processes; two narrower cases were fixed in the simulator. Open for a copy that lacks released batches: the former script `lagging_copy_loses_row_history.py`. [bug 92](bug-092-cold-start-discards-row-history.md) |
| bug-009 | HTTP uploads without an answer or length | refuted | The journal leaves nothing open; a JSON POST without a length got 411. |
| bug-014 | A running client accepts another cluster at a learned address | fixed | Java and Python each sent a record there. [bug 14](bug-014-spool-sends-to-former-cluster.md). A restarted spool did so too in a simulator test, and now stores the id. Open for workers of earlier releases, which name no cluster. |
| bug-035 | A record misdated to the present advances its stream | open | 60 of 80 were late (regressions/misdated_record_closes_windows.py). [Why it stays](bug-035-misdated-record-closes-windows.md) |
| bug-013 | A `send` outlasts `watermark_max_lag` or reaches no leader | open | [Both reproduced](bug-013-send-makes-rows-late.md) (the former script `send_without_watermark_hold.py`) |
| bug-036 | The same wrong clock on every node at the first start | open | With clocks two days behind, all 2,000 records were `implausible_time`, with no alarm. [No fix is possible](bug-036-wrong-clocks-at-start.md) |
| README | A new key is `key_finalized` in a large reopened period | open | Reproduced in a unit test. [Why it stays](bug-tombstones-reject-new-keys.md) |
| engine lead | Tombstones fill the heap | fixed | The cause was the buffers of replaced versions. [entry](bug-replaced-versions-keep-buffers.md) |
| ledger lead | The conflict alarm of an abandoned batch returns after resolve-fork | fixed | [entry](bug-conflict-alarm-of-abandoned-batch.md) (simulator) |
| clients elsewhere | A sorted grown file, a respaced file, a short row with trailing delimiters | refuted | Ran each: refused, 0 new, refused. |
| clients leads | An idle Python client never finds replaced workers | fixed | [entry](bug-python-client-idle-and-interrupted.md) |
| clients lead | Deleted or expired Kafka offsets bill a mirror twice | fixed | 210 for 110 after deleting the group; now 110. [bug 20](bug-020-kafka-stale-history.md) |
| cluster-leads 6 | An emptied worker counts as a witness | open | by reading: it does; the same limit as the stopped domain |
| core leads | A dip in free space deletes all retained originals | fixed | BlockStorageTest, seen failing; not run on real processes. [bug 88](bug-088-equal-resends-unverified.md) |
| core leads | Repair copies one span per segment and round | fixed | A removal in ReusedIdsTest timed out; it passes now, but that test's load was also shortened. |
| core leads | A full repair target leaves an acknowledged block unplanned | fixed | Earlier, by reading [bug 56](bug-056-one-full-disk-stops-releases.md) |
| core leads | Snapshot chunks are never scrubbed | fixed | Earlier, by reading [bug 4](bug-004-snapshot-chunks-never-scrubbed.md) |
| core leads | Read errors delete checkpoints, or every copy of a planned block | fixed | Earlier, by reading [bug 3](bug-003-read-error-deletes-intact-copies.md) |
| core leads | A rewind beyond the retention hides live sites' originals | fixed | Up to 65,536 site-and-segment pairs (ExcludedRecordsTest, 40,000 sites); beyond that the oldest blocks are still distrusted. |
| core leads | A ledger outage stops the resend credit | fixed | By reading: the same credit by time as without a quorum (RefusedSiteSetTest). |
| core leads | A million small unplanned blocks cause elections; repair fills disks with the default reserve | seen once, one likely cause removed; refuted | A ledger outage with 940,000 blocks had no election. Its drain had 13, and billed every record in 29 s. The machine was overloaded fourfold, and the cause was not isolated ([entry](bug-small-blocks-stall-leader.md)). With the default reserve on a shared 3 GiB disk, repair left 762 MiB free and input resumed |
| core lead | Audit reads as of a batch answer 410 within 2 s of its successor if the audit trail is tiny | fixed | Reproduced on the simulated ledger, not on real processes; [entry](bug-audit-read-floor.md) |
| history 1, cluster-leads | An abandoned ledger disk changes a manifest's attempt; the other leads | not tried | By reading, the publish intent now logs the attempts. For the discarded execution, see review lead 4 |
| history and cluster-leads, leads | A refused upgrade sets its zone; a reject export skips rows across a failover | refuted | Records after the refusal counted in the old zone. Three exports of 600,000 rejects ended without their final chunk at a kill, and each repeat was whole. One `ledger dismiss` failed with "run the command again" about when a shard was due to move back |
| history lead | Early expiry | refuted | Under the faults of [bug 33](bug-033-watermark-passes-acknowledged.md), 100 records waited 30 s and found their key, whose time to live was 15 s. After 30 idle seconds it restarted |
| jobs and known, Elsewhere | Abandoned version in screening; apostrophes in records.csv; replan's time limits; keys named batch; concurrent loads; replan refused after a load | fixed earlier | By reading [bug 48](bug-048-abandoned-version-and-releases.md), 010, 024, 039, 021, 069 |
| jobs lead | `restartWhen` replaced by `finalizeWhen` | refuted | `FinalTotalsTest`, no real processes: a key that has left is rejected if the new predicate matches its key fields, and otherwise restarts, as `restartWhen` had declared |
| known, Leads | Reads show restored totals while the current workers recover long logs | refuted | 5 million unreleased records, all nodes started together: no read was answered (one run) |
| jobs lead | The sample has no flatMap limit | fixed | Unit test; [entry](bug-replaced-versions-keep-buffers.md) |
| jobs lead | U+FFFF crashes `job load` | fixed | By reading: already ended by [bug 8](bug-008-csv-dropped-rows-and-spaces.md) |
| jobs leads | Pending watermark passes a new stream; clock jump reopens a final key; stopped call poisons others; upgrade changes a window's field | fixed earlier | Their scripts of bugs 33, 28, 31 and 32 pass |
| ledger Elsewhere 9, 10 | The count of `ledger dismiss`; `last_stream_id` and `next_sequence` with frames at different workers | refuted | Real processes: 7 of 7 dismissed (no concurrent correction); next_sequence 20 after a late 0..9 at another worker |
| ledger lead | A failover prefers no copy with row history | fixed | By reading, no test: `findSuccessor` now prefers a current copy that was not seeded |
| ledger, other leads and Elsewhere | Slow rebuilds, a failover during a table load, failing syncs, CSV escapes, key names, HTTP/1.0 | refuted | Two emptied nodes with 400 partitions and syncs of 150 ms were rebuilt in 140 s, with every row. Eight loads of 300,000 rows met a killed ledger node or 5 s of failing syncs: tables and totals were exact. The scripts that had shown the other three, and the endless seed, pass |
| operator | A resend of a corrected original is billed beside its correction | fixed | reproduced over HTTP in ForkIT; Kafka not run; [bug 49](bug-049-billing-before-repeated-commands.md) names a remainder |
| operator | Expiry depends on when the export arrives | fixed | real processes: count 1 instead of 2, then 2; an export 30 s late lost nothing to a max_record_age of 20 s (one run; a delay of over a day not tried); by reading, finalizeWhen reads only state |
| operator | One coordinator on a later backup reverts the history | refuted | --later-backup, with resolve-fork added on its alarm: 31,300 of 31,300 billed |
| operator | Dismissed rejects are billed after a resolution; a corrected `partial_record` loses its counted part | fixed | Both reproduced. [entry](bug-resolution-changes-closed-rejects.md) |
| operator | A second fork during a hold moves usage behind a close | fixed | [entry](bug-close-during-hold.md) |
| other leads | A spool with a copied TLS cluster | refuted | One run, with the copy on other ports and the same credentials: the redirected spool sent nothing to the original while the copy was down; 1,000 records in each. |
| other leads | An unresolvable bootstrap name; refused frames on a full disk | fixed | Each ended its sender. [Kafka](bug-kafka-unresolved-bootstrap.md), [spool](bug-refused-frames-on-full-disk.md) |
| other leads | One unreachable broker stalls other partitions | limit | One run, with one of three brokers silent to the source for 90 s: another broker's partition waited 40 s once, for Kafka's timeouts, and then 1 s per message. Totals were exact. `lag_offsets` is -1 meanwhile. |
| other leads | Huge Kafka messages | fixed | Valid ones of up to 142 MB were exact. Invalid ones [ended small workers](bug-source-errors-exhaust-workers.md). |
| other leads | `send` beside a paused node | refuted | With and without `--assign-ids`, and a paused worker, follower or leader: 8 of 8 sends took at most 6 s, and were billed once. |
| other leads | A wrapped `StackOverflowError` | fixed earlier | By reading [bug 71](bug-071-poison-record-never-rejected.md) and its case in `ProcessSandboxTest` |
| clients lead | `findCursor` from a logging thread ends the cursor's block | fixed | A unit test with a real spool [showed it](bug-repeated-send-and-passed-cursor.md) |
| README, bug 37 | A former ledger node serves old totals | fixed | Reproduced with [coordinators on old disks](bug-037-replaced-ledger-node-returns.md#coordinators-on-old-disks). No stale read when it returns to its replacement, nor to two restarted, leaderless coordinators (one run each); a rebooted former machine not tried |
| README, bug 44 | A restore of all but one stopped domain serves old totals | open | reproduced: known-bugs/volume_snapshot_beside_stopped_domain.py; proof in [bug 44](bug-044-reads-after-restore.md) |
| README, bug-011, bug-012 | `send --assign-ids` misses edited files | partly fixed | Concatenation is refused, and so is an insertion into a file of cb435ba5 whose originals are retained ([bug 11](bug-011-assigned-ids-moved-rows.md)). Without originals nothing is left to compare with ([bug 12](bug-012-billed-twice-around-upgrade.md)): regressions/assigned_ids_of_earlier_release.py. An unplanned file with one copy lost and the other unreachable: not tried. |
| README, bug-013 | A large unordered file gets late rows | partly fixed | 1,717,628 of 3 million late; now 0 of 1 million and of 4 million. A file whose windows cannot fit is refused. Open if they cannot be estimated, or other state leaves too little free: the former script `unordered_file_exceeds_hold.py`. [bug 13](bug-013-send-makes-rows-late.md) |
| README, bug-028 | A narrower finalizeWhen reopens a key | partly fixed, open | Fixed within 128 KiB of tombstones per partition. Beyond them [two attempts failed](bug-final-key-ranges-reject-open-keys.md): the former script `reopened_key_restarts.py`. Keys that left before 0.3.0 left no trace on the workers, and [restart](bug-keys-removed-by-earlier-releases.md) in a unit test |
| reports lead | An export's name is not synced | fixed | [entry](bug-export-name-not-synced.md) |
| reports lead | A client uses only a name's first address | fixed | [entry](bug-endpoint-with-several-addresses.md) |
| reports lead | A ledger node whose every write fails raises no alarm | fixed | [entry](bug-failing-ledger-disk-has-no-alarm.md) |
| review lead | A timed-out `ledger dismiss` applies later | fixed | [bug 23](bug-023-timed-out-command.md). With paused workers, the reject was closed after the timeout; now it stays open |
| review lead | A reject of an abandoned 0.1 batch gets a new correction id, and is billed twice | fixed | [entry](bug-replanned-reject-corrected-twice.md). Real 0.1, upgrade and fork: 1,000 bytes for 500; now 500 in both orders with `send`. A second correction over HTTP is rejected by the plan |
| review lead | `job load cycle_days` is aborted if its scan takes over 10 minutes | fixed | [entry](bug-slow-scan-aborts-load.md). A scan of 650 s: exit 1 before, 0 after |
| review lead | A site's credential can hold the watermark | fixed | [entry](bug-site-holds-watermark.md): 200 before, 403 after |
| review lead 4 | A discarded execution becomes a checkpoint | fixed | Shown with a real leader and fake workers, not on processes. [entry](bug-discarded-execution-checkpoint.md). By reading, a reseed still checks no hash |
| slow_link | Raised 11 s after a partition of 2 s | fixed | Reproduced on real processes; [entry](bug-crash-fails-load-test.md). Partitions repeated every 22 s still raise it for the coordinator's link |
| stress lead | A formula after a semicolon | fixed | [entry](bug-formula-after-semicolon.md) |
| stress lead | Frames of identical records build an enormous backlog | refuted | On today's code, three senders for 60 s: a first burst of 0.4 to 0.7 billion records, then a delay of 2 to 5 s. With resends, 0.9 billion and then the site is deferred while they drain. Probably ended by [bug 65](bug-065-admission-turns-itself-off.md); the old build was not run |
| stress lead | A revocation list above 16 MiB prevents every later `revoke` | fixed | [entry](bug-large-revocation-blocks-later-ones.md). With heaps of 256 MiB it began at 800,000 sites |
| stress lead | A site's client still trusts a revoked worker | limit | A limit, which docs/security.md states only since this check. A revoked worker answered 503 to every upload. By reading, someone with its key and its address could pose as a worker |
| user-leads | A restore to before a Kafka group's first commit bills a mirror twice | refuted | Reread from offset 100; 110 of 110. |

## A scrub beside workers with expired certificates

Refuted. Expiry is checked when a connection opens, so the leader still polls such workers, although a command cannot connect to them. On real processes, one found injected damage during `tally cluster scrub`, and the command did not succeed. It also failed after the leader had restarted and could not reach them.
