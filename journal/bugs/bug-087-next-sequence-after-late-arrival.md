# The audit named a billed sequence as the next one

Found by independent, model-run tests of the ledger. After a late arrival, `next_sequence` was the end of that run. For a stream that ends at 2^63-1 it overflowed.

The site table stores the end of the latest run. A read now takes the end of the stream's highest interval, packed ones included, so stored checkpoints need no change. A stream without a next sequence reports -1.

`AuditReportTest.nextSequenceFollowsTheHighestAcceptedOne` shows it.
