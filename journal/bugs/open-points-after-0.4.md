# Open points of the fixes after 0.4.0

Independent, model-run tests read each group of fixes and ran it on real processes. The README lists the bugs that stay open. These points have no line there, because they are about tests or come from reading only.

## Tests

- `FakeCluster` and `ForkResolutionTest` run only at feature level 5, and one random seed in seven stays at level 4.
- No invariant requires the alarm `backup_overdue` to end; it is missing from `FAULT_ALARM_CODES`.
- The simulator sends no corrections, so it does not cover adjustment rows, and its `session-totals` has state version 1. Random runs have none of the faults behind the fixes of membership.
- Many new unit tests were not run without their fix. The script that first showed each bug failed before it.
- No test covers root's commands against another user's nodes of 0.4.0, which one script outside the project showed and then passed.
- The export of a large partition failed in one of three runs under heavy load, for an unknown reason.

## Suspicions from reading


## Formats at level 4

Several fixes write optional fields and objects before `finalize-upgrade`; [formats.md](../../docs/formats.md#feature-level-5) lists them. Rolling upgrades with a rollback to 0.4.0 kept exact totals.
0.4.0 has not been run on a store with the claim that ends a moved archive, or on Parquet files with the new columns.
