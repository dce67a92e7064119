# An omitted optional field was refused

Three independent, model-run tests found that a record without an optional digits field ended the Kafka source at every start, and made `send` bill part of a file. Readers store 0 for an omitted field, and `Field.accepts` refused 0 for digits and for a range without it.

An optional field now accepts 0, which digits print as the empty string. So does the output of `min` and `max`, or the ledger would refuse the batch. Under plan versions 1 and 2, a job that writes 0 to such a field still rejects the record, so old batches replay unchanged.

`OptionalFieldsTest` shows it, and `OptionalValuesTest` checks the plan versions.
