# `export-records --after-batch` offered reversed records for billing

- **Found by** an independent, model-run test of credits: a total of 3,003 instead of 3 in the new cluster.
- **Cause.** The export read corrections and dismissals, but no reversals.
- **Fix.** The reversed and closed ids of the latest log go to `excluded-records.csv`, and are left out of `abandoned-ids.csv`. `abandoned-reversals.csv` lists the earlier records whose reversal must be repeated.
- **Tests.** `BlockExporterTest` and `regressions/export_records_bills_reversed_records.py`.
- **Cost.** One more file. A reversal that was planned but not applied also excludes its record.

## Without a log

If no log survived, the export still offered the reversed records. At level 5, each worker now stores the last batch with a reversal in its `history` file, and the export refuses if no log has that reversal, unless `--ignore-reversals` is given.
`regressions/export_without_log_bills_reversed_records.py` exported without the fix. The file is written twice a second, so it can miss a reversal of the last moment. Storing the ids themselves would need unbounded state on every worker.

## Two errors of the first fix

An independent, model-run test of the operator's tools found both. The billed rows of an abandoned replacement were excluded, because their ids were closed; a closed id is now exported if an audit trail shows it billed, and it is not reversed.
And `abandoned-reversals.csv` was empty if the export used a restored coordinator's log; it now adds what only the latest log has reversed. `BlockExporterTest` covers the two sets, and was not run without the fix.
