# A cold cluster with few CPUs stalls (open)

**Found by** the benchmark `cold-start-overload.json`, with 17 nodes on four CPUs.

**Cause.** The JIT compilers of the nodes take about half of the CPU time.

**Attempts.** [Busy notices](../busy-notices.md) ended the elections, and cut the longest stall from 34 s to 8 s. [Another fix](bug-slow-reducer-lifts-input-limit.md) keeps the input limit in force.
`-XX:TieredStopAtLevel=1` lets the cluster keep up. It is not the default, because its cost to a warm cluster was not measured.

**Test.** `known-bugs/cold_cluster_stalls_on_few_cpus.py` runs nine nodes on two CPUs, and allows a stall of 6 s. At load average 110 to 170, it measured 6.8 and 18.4 s, and 3.9 and 5.0 s with that option.
It was not run on an idle machine, where the stall may not show.
