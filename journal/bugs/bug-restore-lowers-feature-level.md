# A restored cluster fell back to feature level 4

- **Found by** the test of the fix for late rows of a replaced file, which failed only after a restore.
- **Cause.** The restored snapshot keeps the level, but has no members. The first leader's membership, from `Members.createInitial`, had no level.
- **Fix.** `createInitial` keeps the previous membership's level.
- **Tests.** `ConfigurationPolicyTest`, `regressions/rescued_rows_of_replaced_file_are_billed.py`.
- **Cost.** None.
