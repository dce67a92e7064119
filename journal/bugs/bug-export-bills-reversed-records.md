# `export-records --after-batch` offered reversed records for billing

- **Found by** an independent, model-run test of credits: a total of 3,003 instead of 3 in the new cluster.
- **Cause.** The export read corrections and dismissals, but no reversals.
- **Fix.** The reversed and closed ids of the latest log go to `excluded-records.csv`, and are left out of `abandoned-ids.csv`. `abandoned-reversals.csv` lists the earlier records whose reversal must be repeated.
- **Tests.** `BlockExporterTest` and `regressions/export_records_bills_reversed_records.py`.
- **Cost.** One more file. Without any metadata log, the reversals are unknown. A reversal that was planned but not applied also excludes its record.
