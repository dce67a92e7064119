# Leads that were refuted or only read after 0.4.0

Three independent, model-run tests examined commit 3a4347ac: one of the core, one of the clients, and one of the operator's tools. Each bug that they reproduced is in that bug's file.
Their random fault campaigns had light loads, and found no wrong total. These are their other results.

## Run

| Test of | Lead | Result |
|---|---|---|
| the clients | An upgrade can lower a window's lateness. | Refuted: the upgrade is refused. |
| the clients | A restore of an archive of 0.4.0 gives `session-totals` the option `state_version=2`. | Refuted |
| the clients | A chain of two corrections is reversed wrongly. | Refuted |
| the clients | Correction ids collide for sequences from 2^38. | No collision among 12 corrections; none was searched for. |
| the clients | A subscriber id without its leading zeros is billed to another key; `ledger follow` restarted with `>` drops earlier rows; a delayed session update leaves a false alert. | Reproduced, as the manual describes them |
| the clients | Kafka loses a delivery's cursor. | `deliver` exits and names the reset, which was not run. |
| the tools | Removing a silent worker removes a block's only copy. | Not reproduced in one run: `remove-worker` waits with `input_unreported`. |
| the tools | `resolve-fork` drops added workers, and their records. | No loss in one run, in which both workers ran during the command |
| the tools | A former coordinator corrupts a restored membership. | Not reproduced in one run |

## Seen without a script

The test of the core saw these in its campaign:

- During a rolling upgrade, `records reverse` exits with 1 for a job from a JAR while the leader runs 0.4.0.
- `records reverse` twice exited with 2, apparently because a field was appended while it ran.
- `add-ledger` took 65 s beside continuous scans, for which a handover waits.
- After repeated restores, the resend time of `input_possibly_lost` stayed 3 minutes back, although the earlier losses were dismissed.

## Only read

That test ran nothing for these. [Later results](#the-leads-at-ffc0377a) cover most of them.

| Test of | Suspicion |
|---|---|
| the core | At a fork, a registered file with added ids may be billed again. That read of the registry has since been [guarded](bug-registry-read-at-fork.md). |
| the core | `ReversedIds.lastReversalBatch` ignores reversals of plan version 4, so a stale retry across `finalize-upgrade` may credit twice. |
| the core | The check for an unfinished replacement runs when a close is submitted, not when it is planned. |
| the clients | `adopt --replaces --from-committed` bypasses the check of a mirror. Refuted by reading: the command refuses it. |
| the clients | `SharedStateAnalysis` does not count `System.arraycopy`, `ByteBuffer.put` or `CRC32.update` as changes. |
| the tools | The leader rechecks its archive position only after a failed request. After a store's silent failover to a lagging replica, it would publish past a missing manifest, and a restore's claim would not fence it. |
| the tools | A move of the archive that `resolve-fork` drops leaves the cluster fenced by its own claim. |
| the tools | If 0.4.0 replaces a file again beside an unfinished replacement, the advice to repeat that command bills the older content. |
| the tools | A reversal that the workers skipped for an overflow counts as `reversed` in an export. |
| the tools | During a rolling upgrade, `cluster scrub` succeeds without reading the ledger nodes of 0.4.0. The manual says so. |

## The clients and connectors at f7f4d5c2

An independent, model-run test followed up these leads. The next section has later results for some that it did not run.

| Lead | Result |
|---|---|
| [Kafka field names](bug-kafka-field-names-reject-later-messages.md); [failback from an unread mirror](bug-failback-of-idle-partition.md); [forced invoice](bug-forced-earlier-invoice.md); [Python's `RefusedError`](bug-python-refusal-follows-stored-frame.md) | Reproduced and fixed |
| An unfilled `source_error` uses up its correction | Refuted: `send` (CSV, JSON Lines) and HTTP leave it out, and it stays open |
| Deleted group offsets give a false range of lost offsets | Refuted |
| A restarted source drops a field after a restore; a close under another option name; a reissued credential stalls the source; a static member ends it | Refuted, by one run each of the scripts in `regressions/` |
| Lost leading zeros in a key | Reproduced, as documented: `00101` and `101` are two keys |
| A record that a later stage refuses stays partly counted; a restore after `archive pause`; senders that drop their copy before publication; the order of resent files after a restore; a wrong `--billed-rows` or `--latest-event-time` after an upgrade | Not run |
| `audit gaps` omits silent sites and the ends of streams; `ledger follow --cursor` with a truncated file; batches that the change feed loses; a delayed update of `session-totals` across a month; a delivery whose cursor Kafka has lost | Not run |
| PostgreSQL without data checksums, or with a weak `sslmode`; tables that only grow; a corrupt Kafka batch; a delivery that blocks expiry; the open points of earlier journal entries | Not run |
| Completions (only read); rolling upgrades from 0.4.0; a spool through a restore; PostgreSQL failover | Not run |
| The Java client draws 63-bit stream ids, so one in 2^31 has the tag of completions, which `docs/protocol.md` does not reserve | Only read |
| `tally spool export` lacks `tallystream_strict` | Only read |
| A correction from an earlier export is billed after its reject was dismissed | Seen once; no promise forbids it |

## The leads at ffc0377a

An independent, model-run test of the leads ran these on real processes, with a few hundred records. Each of the first three showed twice, and not in a run without its trigger.
The results of the tools' leads are [listed apart](leads-of-the-tools-after-0.4.md#the-leads-at-ffc0377a).

| Lead | Result |
|---|---|
| Restored workers acknowledge input without a leader | **Reproduced: 500 of 600 acknowledged records were billed, without an alarm.** It is `regressions/restored_side_acknowledges_input.py` with three coordinators, of which one starts late. `LeaderlessVerification` excuses one domain of workers and another of ledger nodes. Putting the directories back, as `history_forked` advises, loses the records; `resolve-fork` kept them. Nothing was lost after a restore by `cp -a`, or if one whole domain with a coordinator stayed down. |
| `tally spool export` lacks `tallystream_strict` | **Reproduced: a charge of 100 for 150, without a reject.** The client had an appended field that the job lacked. `tally send` of the `--unsent` export, which the manual advises, dropped that field. After the upgrade, the same file counted as duplicates. |
| A `single_copy` worker acknowledges after its credential has expired | **Reproduced, without a loss.** On an open connection it answered 200 to input and to `/ready` for the 25 s of the run. About 50 records stayed unbilled, with `input_unreported`, until the credential was renewed. Without `single_copy`, two expired workers answered 503. |
| A Kafka source and a delivery through a restore, after a pause or from an earlier copy | Refuted by one run each. The source billed each message once, and `deliver` refused its lost cursor although the batch number was reused. |
| A delivery whose cursor Kafka has lost | Refuted by a run: after the named reset, the topic had each of 300 events once. No batch was partly delivered. |
| Files with `--assign-ids` follow the rescued records after a restore | Refuted by a run: both files were refused, with the right `--billed-rows`. |
| `resolve-fork` drops a confirmed table load or close | Refuted by a run: neither command returned while the ledger node was down. |
| A spool through a restore | Refuted by a run of `regressions/restore_after_total_loss.py` |
| `audit gaps` omits the end of a stream; `ledger follow --cursor` continues in a truncated file | Reproduced, as documented. The site is listed only after `--silent-after`. |
| `SharedStateAnalysis` misses three kinds of change | Refuted by reading: it lists them now. |
| A close is [checked only at its submission](bug-close-overlaps-replacement.md); an export counts [a skipped reversal](bug-export-omits-skipped-reversal.md); a fork [drops a move](bug-fork-drops-archive-move.md); a store [fails over to a lagging replica](bug-lagging-replica-confirms-records.md) | Not run: other tests have reproduced them. |
| A replacement by 0.4.0 beside an unfinished one; completions; senders that drop their copy; a wrong `--billed-rows` or `--latest-event-time`; batches that the change feed loses; a delayed update across a month | Not run |
| PostgreSQL's failover, checksums and `sslmode`; tables that only grow; a corrupt Kafka batch; a delivery that blocks expiry; the open points of earlier journal entries | Not run |
