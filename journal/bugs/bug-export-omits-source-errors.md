# `export-records` omitted acknowledged source errors

- **Found by** an independent, model-run test of the operator's tools: no exported file had an unpublished `source_error`.
- **Cause.** `BlockRecords` skipped every placeholder, with or without a reason.
- **Fix.** Each unpublished source error is written once to `excluded-records.csv`, with its reason.
- **Test.** `BlockExporterTest.listsEachUnpublishedSourceErrorOnce`.
- **Cost.** None. The row does not become a reject of the receiving cluster.
