# Open points of the fixes after 0.4.0

Independent, model-run tests read each group of fixes and ran it on real processes. The README lists the bugs that stay open. These points have no line there, because they are about tests or formats. Suspicions from reading are [listed apart](leads-after-0.4.md).

## Tests

- `FakeCluster` and `ForkResolutionTest` run only at feature level 5, and one random seed in seven stays at level 4.
- The simulator sends no corrections, so it does not cover adjustment rows, and its `session-totals` has state version 1. Random runs have none of the faults behind the fixes of membership.
- Many new unit tests were not run without their fix. The script that first showed each bug failed before it.
- No test covers root's commands against another user's nodes of 0.4.0, which one script outside the project showed and then passed.
- `BenchIT.absorbsOverloadWithoutDiscardingWork` [can fail on a starved machine](bug-overload-test-counts-timeouts.md).
- `regressions/large_partition_defers_billing.py` failed once at d45cba05. During its restarts, a partition of 116 MiB failed over to a heap of 192 MiB, and that worker exited. This matches the README's known issue about failovers, so the script is unchanged and can fail again.
- Of about 2,000 new seeds at d45cba05, three failed, and their causes are not confirmed. In 54001434 and 54001850, `add-ledger` was refused because no primary answered. Seed 54002069 ended without a leader, and failed the liveness check.

## Formats at level 4

The fields and objects that several fixes wrote before `finalize-upgrade` [now wait for level 5](bug-additions-at-level-4.md). [A few exceptions](../../docs/formats.md#exceptions-at-level-4) remain.
