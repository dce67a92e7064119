# `audit record` failed for a record that was seconds old

An independent, model-run test of the operator's tools found it. Once closed rejects had been deleted to free `ledger_reject_bytes`, the command exited 1 for a billed record of the same site and batch,
with "past the audit retention", although the batch was retained.

`RecordReport` gave up before it looked at the batch. It now prints the outcome `accepted` with that batch. It cannot say `billed`, since the record may have been one of the deleted rejects.
`OpenRejectsTest.fullBudgetRefusesTheSiteUntilItsRejectsAreDismissed` asserted the failure, and now asserts that exact row.
