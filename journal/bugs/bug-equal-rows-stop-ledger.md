# Equal rows stopped the ledger and billing

Independent, model-run tests of jobs and of unusual data found it. 300 conflicts with equal originals made every ledger node exit at each start. So did the carrying of equal rejects.
Equal copies of one conflicting record, or a load of cycle days for a subscriber with 96 rows, stopped billing for good.

Equal rows encode in no bits, and `PackedRows` refused more than eight rows per byte.

The decoder now also accepts up to 2^20 rows of any size, so stored triggers are read. A frame has at most 65,536 records, and a page of resends 8,192 ranges.
Changes of lookup tables have no such bound, so `LookupRows` drops their repeated keys, which release 0.4.0 can then read too.
`AuditState` keeps its stricter bound, because its rows are distinct.

`RowValidatorTest.acceptsEqualRejectsWhichTakeNoBits`, `LookupRowsTest` and `regressions/conflicts_with_equal_originals_stop_ledger.py` show it.
Clusters that release 0.4.0 had stopped with each of the four triggers continued with exact totals after a start with the fix.

Cost: malformed bytes with a valid checksum can allocate 2^20 rows. No format changes.
