# Second readings of tests that changed after 0.4.0

A model that wrote none of these tests compared each with what it replaced. No second model has read the resulting changes.

| Test | As strict? | Change |
|---|---|---|
| `regressions/large_partition_defers_billing.py` | No. It rightly expects an alarm where the original expected 240 MB of state in a heap of 192 MiB. But an alarm at the first batch passed, and so did a stall without an alarm. | It requires 45,000 billed keys (90 MB) in the small heaps. Until the alarm, each request must be billed within the original's 30 s. |
| `ArchiveMemoryTest` | It replaced nothing. It tests a bound, and the expected-to-fail script of the idle entries, which a later fix ended, expected no growth. Both of its tests failed with the limits removed from `PlanMemoryGuard`. | None |
| `ArchivePhase` | Stricter: every run with an archive now ends with a claim and a restore. A random run no longer claims between a gap and the next backup. | None |
| `regressions/backup_tool_marks_directory_as_copy.py` | No. Unlike the original, it waits until the nodes have stored the new change time. A crash before that is the open bug of `known-bugs/backup_tool_marks_stopped_directory_as_copy.py`, so the wait stays. Like the original, it passed if the backup tool did nothing. | It requires that every `copy-probe` has a new change time. |
| `regressions/audit_calls_reversed_record_billed.py` | Not quite. It gained a lookup past a later reversal, but lost that of the latest one. | It requires the exact outcomes of all three records. |
| `regressions/authority_rotates_under_load.py` | Yes. It keeps every check of 0.4.0, adds two, and ends with a plain `finish`. | None |
| `AuditStateTest` | No. The replacement of `keepsReversedIdsInACheckpoint` no longer checked which ids are reversed after a restart. The property test ran only without the prompt packing that was added. | `AuditReportTest.findsExactlyTheReversedRecordsAcrossRestarts` is new, and failed when the list of reversals was broken. The property test draws both modes, with twice the tries. |
| `CorrectionStreamsTest` | Yes. The added `indexNewStreams` is a call that `SequenceIndex.insertRun` makes, and `CompletionIndexTest` covers that path without the explicit call. | None |
| `StageCompletionTest` | No. Its job gained a filter and a `finalizeWhen`. They match nothing by default, but their presence selects other code in `ReduceTask` and `Program`, so no case had a plain job any more. | The five earlier tests run with and without them. |
