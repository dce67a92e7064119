# Read commands hang after a ledger node's certificate expires

An independent, model-run test of the operator's tools let the certificate of the first of three running ledger nodes expire. `audit reconcile` (4 of 4 runs), `ledger rejects` and `audit gaps` printed nothing until they were killed after 25 to 30 s, although their timeout is 10 s. Billing continued. With a coordinator's certificate expired instead, each answered in about 1 s.

`LedgerConnection`'s probe was suspected, wrongly. A first reproduction also passed, because it had run `audit reconcile` before the expiry. Without that, 9 of 9 commands failed after 31 s.

**Cause.** Scans between ledger nodes use the background connection, which opened on first use, and the expired certificate refused it. Heartbeats passed on the open foreground connection, so the node kept its shard. Each of the two other nodes waited 15 s for it.

**Fix.** `QueryLinkProber` sends each other ledger node a probe of 10 kB every second on the background connection, which therefore opens at the start. After 10 probes without a reply, the node counts as silent, and the link is handled as [a broken one](bug-broken-link-between-ledger-nodes.md). The same commands then answered in 1 to 2 s.

**Cost.** 20 kB/s in each direction between two ledger nodes. A link on which a probe waits 10 s counts as broken, unless it moves over 20 kB/s.
The first version lacked that exception. An independent, model-run check showed that an export over a link of 1 Mbit/s then caused a failover; `ReadTest.nodesStayReadyWhileAProbeWaitsBehindDataOnASlowLink` covers it.

**Test.** `LedgerFailoverTest.answersScansWhileOnlyTheBackgroundConnectionBetweenLedgerNodesFails`. The simulator has no certificates, so it withholds that connection's scans and probes.
