# No command ends `blocks_missing`

**Open, and no fix was built.** If every copy of a planned, unpublished block is destroyed, billing stops until a restore or an export to a new cluster. That is beyond the fault model, and published totals stay correct.

**Cause.** A plan accepts its records' ids. A replan can quarantine records, but cannot return their ids, so their resends would not be billed.

**Options, from reading.** Dropping a range must also undo its ids, its stream times, and the exclusions of later plans that took other copies for duplicates. Rolling forward to the log copy as of the last published batch undoes all of them, but fails once the copy's base includes the lost plan.

**Test.** `known-bugs/lost_blocks_stop_billing.py`.
