# After a full restart, the first worker was given every partition

An independent, model-run test of the core found it. When one worker started over 5 s before the others, it ran out of heap.

A new leader knows no state's size until a worker reports one, and counted each as 0 bytes.

While no size is known and some worker is unreachable, a worker now gets at most its even share of the partitions. The rest follow with its first report, as far as they fit.

`StateMemoryTest.givesTheFirstWorkerOfAColdStartOnlyWhatFits` shows it.
