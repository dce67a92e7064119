# Large strings in one partition raised job_error

An independent, model-run check got a false `job_error` with 60 MB of strings in each of two partitions. With one partition, the ledger node ran out of heap. Release 0.2.0 has both bugs.

**The alarm.** The partition's string array grew inside `setString`, and the sandbox counted that as the job's allocation. A large array now grows between calls, and keeps 512 KiB free; a call that writes more can still trigger it. The sandbox also checks that the call which it measured is still running; that race has no test. `StringGrowthTest` failed without the fix. With 130 MB in one partition and heaps of 400 MB, one of two runs still had a `job_error`, whose cause was not isolated.

**Still open** (`known-bugs/string_growth_stops_ledger.py`). By reading, the ledger rebuilds a whole partition in memory to merge its changelog, and no limit on state considers the ledger's heap. Growing the array by a quarter instead of doubling it did not help. Neither a merge in pieces nor such a limit was built.
