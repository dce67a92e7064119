# Leads of the operator's tools after 0.4

An independent, model-run test of commit f7f4d5c2 left these leads. Each of its eight reproduced bugs has a file of its own.
[The last section](#the-leads-at-ffc0377a) has later results for those that it only read or did not run.

## Refuted

- **A stale retry of a reversal across `finalize-upgrade`,** in one run. Three commands were stopped at level 4, and continued beside a fourth at level 5. The record was subtracted once. By the code, level 4 never applies a logged id again.
- **A restore during a send or a replacement.** In the manual's order, nine restores gave no wrong total. Other orders were not run.

## Seen once, without a script

- `restore` of 0.4.0 on a finalized cluster's archive fences that cluster, and then fails with `metadata format version=5`.
- A running `records export --follow` of 0.4.0 exits after `finalize-upgrade`, and must be restarted with the new release.

## New, from reading the code

- Step 5 of a restore names only upgrades. If a pause lost a `job load`, the rescued records should be billed under the old table.
- `records reverse ID` always passes `unknownCount=0`, so it should count a billed record from before a move as "not billed".

## Not run

- `revoke` of a mistyped name, a former coordinator in a restored membership, a close behind a stalled batch, and the Kafka source after a lost upgrade.
- `cluster resume`, the dashboard, and restores with windows, Kafka or spools.
- `restore --from-copy` of a replica whose `records/` is ahead of its manifests, which has the cause of [the kept Parquet files](bug-restore-keeps-exports-of-lost-batches.md).
- These caveats of the manual:
  - A new cluster that receives an export bills later resends again. That is the only way out of `manifest_invalid`.
  - `audit gaps` misses silent sites and the end of a stream.
  - `ledger follow --cursor` continues after its file was truncated, and the change feed loses batches after some failovers.
  - `records export` is slower than the highest input rate, and its files are never merged.
  - A fork can outlast the return of the right coordinator directories.
  - Sites have no revocation list.
  - The archive is neither encrypted nor signed.

## Tried without a find

- Six random runs of 5 to 7 minutes under a light load, with kills, pauses and partitions. They mixed restores, forks, pauses, moves, retention, reversals, replacements, invoices and exports. One used S3, and three began on 0.4.0.
  At quiet points, the totals, the invoices and samples of `records get` equalled a model.
- A rolling upgrade, a rollback and a finalization with PostgreSQL under load.
- Revocations and a rotation across rolling upgrades and rollbacks with TLS.
- A rehearsal and a restore of a `session-totals` cluster that 0.4.0 created.

## The leads at ffc0377a

An independent, model-run test of the leads ran these on real processes, with a few hundred records. Each reproduced case showed twice, and not in a run without its trigger.

| Lead | Result |
|---|---|
| A cluster that is restored at level 4 and then finalized lacks the checks of a restore | **Reproduced, after an archive pause.** `MetadataReplay` logs `restore_loss_number` only at level 5. Before `dismiss-loss`, `POST /v1/records` accepted rescued corrections beside their resent originals: 201 records were billed for 101. HTTP and `tally send` also dropped the field of a lost upgrade: a charge of 40 for 50. `tally send` did leave the corrections out. |
| A pause loses a `job load` | **Reproduced.** After the manual's steps, a subscriber's rescued usage was in the period from January 1 instead of December 15. No output named the lost load, and repeating it afterwards was refused without `--retroactive`. |
| A former coordinator in a restored membership | Refuted by a run, in which the former leader and two workers returned after a partition. All 500 acknowledged records were billed. |
| A close behind a stalled batch | Refuted by a run of `regressions/close_behind_stalled_batch.py` |
| `cluster resume` beside a coordinator on a volume snapshot | Refuted by a run: reads were refused at the fork, and `resolve-fork` kept all 400 records. |
| A restore with windows | Refuted by a run: no rescued record was late after 35 s of live input and a restart of the coordinator. |
| A restore with Kafka or a spool; `audit gaps`; `ledger follow` | [Run with the other leads](leads-after-0.4.md#the-leads-at-ffc0377a) |
| `restore --from-copy` of a replica whose `records/` is ahead | Refuted by a run: `records get` equalled the totals, and the export and `archive verify` passed. |
| `revoke` of a mistyped name | Refuted by reading: it [needs `--unknown-holder`](bug-access-outlasts-credential.md). |
| `unknownCount=0` in `records reverse`; the dashboard; the other caveats of the manual | Not run |
