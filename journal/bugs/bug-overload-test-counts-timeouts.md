# The overload test failed on a busy machine

**Found by** a full test run at load average 190: `BenchIT.absorbsOverloadWithoutDiscardingWork` counted 7.6 million duplicates for its limit of 6 million.

**Cause.** The workers are paused for 2.5 s, and a client's first timeout is 3 s. If a worker then waits for a CPU, its sites time out and [resend to another one](../client-failover.md), as they must. The limit therefore measured the machine.

| CPUs, at load average 100 to 160 | Timeouts | Duplicates | Totals |
|---|---|---|---|
| One for nodes and feed | 45 | 60,000 | Exact |
| Two for nodes and feed | 1,656 | 2,100,000 | Exact |
| Two for the nodes, four for the feed | 2,000 | 7,080,000 | Exact |

**Fix.** Above 500 timeouts, the limit is a site's 12,000 records for each timeout. The workload and the other assertions are unchanged, including those that show the read window.
The new `SiteClientTest.keepsItsReceiverWhenAllPauseBeforeTheFirstFrame` allows no timeout and no resend for that pause in simulated time. It failed with a first timeout of 2.1 s.

**Cost.** A worker that becomes slow enough to cause these timeouts on an idle machine no longer fails this test. `benchmarks/workloads/overload.json` measures that.
