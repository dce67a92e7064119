# Poison records are stopped in the worker and judged in a child process

## Problem

One record on which a function looped stalled the ledger without an alarm, and one that exhausted the heap ended every worker, again after each restart.

## Getting the thread back

| Option | Outcome |
|---|---|
| Restart the worker | A local cluster has no supervisor, and the worker's input stops too. Not built. |
| Add checks to the job's bytecode | Misses loops in the JDK, such as a regular expression's. Not built. |
| Run the job on its own thread, which the compute thread observes every 5 ms and stops | Chosen. Only code from a JAR pays the thread switch, once per task. Java 20 removed the stop, so there the job's classes [get checks](bugs/bug-endless-call-on-java-20.md). |

The observer reads the row index that each step keeps anyway. A stop can leave a static cache half filled, which would change results silently,
so the job's classes are loaded anew and the tasks that overlapped the stop are void.

## Two limits

The worker stops a call after 1 s or 64 MiB, long before the heap is at risk. That proves nothing, so a child process runs the task with the real limits,
continues past each failing record, and lists them. A task that finishes there runs again in the worker. Time is CPU time, so a pause does not count.

A full timeout for each of 1,000 records would take 10,000 s per worker. After three failures at one stack of the job's frames, a later call at that
stack is stopped after 100 ms. The price: a finite call of over 100 ms in the very loop that never ended three times is rejected too.

A failed map task makes the holders screen every planned batch, so one replan covers the window. A reduce task needs the state before its batch, so those go batch by batch,
and a second attempt is the second witness.

## Measurements

Three workers with default settings, on a machine with a load average of 40 to 60 on 32 cores; one run each. 100 files of 2,000 records, 10 of them endless, were sent one
after the other, as fast as that machine allowed.

| Stage | First batches published | Last file sent | All 199,000 billed and 1,000 rejected |
|---|---|---|---|
| map | about 51 s after the first alarm | 247 s | 258 s |
| keyed function | about 55 s after the first alarm | 315 s | 326 s |

The first round includes the three full timeouts. Later rounds mostly took 4 to 8 s.

Those times were mostly the sender's. On an idle 8-core VM, with one HTTP request of 2,000 records a second for 100 s, one run each:

| Defect | One record, from its send | 1,000 records, from the first send |
|---|---|---|
| endless loop, in the map stage; in the keyed function | 19 s; 31 s | 171 s; 170 s |
| heap exhausted | 12 s; 11 s | not run; 112 s |
| `InternalError` | 7 s; 7 s | not run |
