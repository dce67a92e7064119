# The guard for totals rejected a correct job, without an alarm

Found by an independent, model-run check of the fix for bug 27, which caused it. An installed job counted sessions by `isNew()`, added to its total, and set a last amount from the row. After the release upgrade, every record of an expired key was rejected as `total_would_restart`.

The guard assumed that every write after `isNew()` depends on it.

Before it rejects, the engine now repeats the call with `isNew()` false. If that reads no dropped field, it is exactly the call of a key that never expired, so equal outputs are accepted. Accepting an unchanged value instead would show 100 for two amounts of 100, and exempting installed jobs would keep their wrong totals.

The cost is a second call. A job that reads a dropped private field and then sets a latest value still needs `allowOverwrite`. The ledger now raises the alarm `total_would_restart` while such rejects are open.

`FinalTotalsTest` and `RejectReportTest` show it.
