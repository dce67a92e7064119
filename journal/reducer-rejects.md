# Rejects in a reducer

The shuffle omits the fields that a reducer does not use, so a record that it rejects is fetched from its block. The aim was that a batch of rejects costs at most three times a normal one.

Each figure is the CPU time of all seven nodes for 10 million records in 1,000 partitions, on an 8-core VM, after a warm-up. The input was stored first, with the coordinators paused;
reading it as CSV costs another 7 s. The keyed function throws `RecordRejectedException` for every record, or for none, which takes 3.0 to 3.6 s.

| Step | CPU time | What the profile showed |
|---|---|---|
| Before | 99 s | Each group of partitions, and each retry, had its range read and decoded again: 53% of a worker. The reason's text was in every row of five stored copies. |
| Lookups of a range share a task, a worker's first lookup waits for its other partitions, arrays replace sorted maps, a repeated reason is stored once | 17 s | Copying scattered rows one by one: 28% of a worker. These changes were not measured apart. |
| Rows are gathered column by column | 15.5 s | No method has over 9%. The ledger and the archives take 4.5 s. |
| Record indexes travel as differences, and the ledger decodes a repeated reason once | 14.2 to 16.8 s | Within the noise of the row above. |

**That is 4 to 5 times a normal batch, a miss;** with the reading of the input it is about twice. Each reject is an exception, a fetched record and five stored rows, while a normal batch of this size stores few rows.

Late records, with which the stall was first seen, are now rejected before the shuffle. Such a batch takes 4.3 to 6.5 s, under twice a normal one.

An exception with a stack trace costs the job's own thread another 4 s per million records: that case went from 166 to 69 s.

Sending all fields through the shuffle would remove the lookup, but every normal batch would pay for it. It was not built.
