# A file with ids that repeated several one-row files was billed again

**Found by** an independent, model-run trial of the fixes, at 98b8f0a2. Commit 82cc7ab8 caused it.

**How it showed.** Eight registered files of one row each, or one of eight equal rows, were sent again as one file with ids. The total was 16 records instead of 8.

**Cause.** The exception for a single equal row counted the matching hashes of each registered file, not the matching records of the sent file.

**Fix.** `FileSummaries.hasRowsWithAddedIds` counts the sent records that match any copied file's sample.

**Tests.** `regressions/merged_small_files_with_ids_are_billed_again.py` and `regressions/equal_rows_with_ids_are_billed_again.py` failed without the fix.

**Cost.** The check always reads the whole file. A file with ids is refused if two of its records equal the row of a one-row file; `--assign-ids --billed-rows 0` sends it.
