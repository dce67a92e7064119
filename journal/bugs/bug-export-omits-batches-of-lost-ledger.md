# No export had the published records of a ledger that could not be rebuilt

An independent, model-run test of jobs emptied the only ledger node under a nondeterministic job, and followed the runbook. None of 1,800 billed records was in either export.

The rebuild never ends, so there are no totals to export, and `export-records` left out every published batch although the workers still had the blocks.

`--after-batch` now includes them. It cannot be the default, since an operator who has the totals would bill them twice. The totals of released batches exist only in checkpoints, which no command exports; the option refuses such batches.

`ForkIT.exportsPublishedBatchesAfterTheLedgerHasLostItsDisk` shows it.

## Closed rejects

An independent, model-run test of the option lost the counted part of a corrected `partial_record`, and billed a dismissed reject of 500 bytes.
The export read the audit trail of unpublished batches only, and put dismissed ids only into a resolution, which `export-records` never applies.
It now reads the trail from `--after-batch`, and excludes dismissed rejects like corrected ones (`ForkIT.excludesDismissedRejectOfAPublishedBatch`).
