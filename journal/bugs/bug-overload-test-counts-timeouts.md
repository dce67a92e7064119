# The overload test failed on a busy machine

**Found by** a full test run at load average 190: `BenchIT.absorbsOverloadWithoutDiscardingWork` counted 7.6 million duplicates for its limit of 6 million.

**Cause.** The workers are paused for 2.5 s, and a client's first timeout is 3 s. If a worker then waits for a CPU, its sites time out and [resend to another one](../client-failover.md), as they must. The limit therefore measured the machine.

| CPUs, at load average 100 to 160 | Timeouts | Duplicates | Totals |
|---|---|---|---|
| One for nodes and feed | 45 | 60,000 | Exact |
| Two for nodes and feed | 1,656 | 2,100,000 | Exact |
| Two for the nodes, four for the feed | 2,000 | 7,080,000 | Exact |

**Rejected fix.** A limit of 12,000 duplicates for each timeout would allow every record twice at 2,000 timeouts. A second, model-run reader found that weaker, so the limit stays at 6 million.
The new `SiteClientTest.keepsItsReceiverWhenAllPauseBeforeTheFirstFrame` allows no timeout and no resend for that pause in simulated time. It failed with a first timeout of 2.1 s.

**What remains.** The test can still fail on a machine that runs several times more threads than it has CPUs.
