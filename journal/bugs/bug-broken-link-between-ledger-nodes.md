# A broken link between two ledger nodes failed every read

Found by an independent, model-run test of the core. Both nodes answered 503 and stayed ready, and no alarm named the link.

A read needs every holder, and the leader knew only its own links and the workers'.

Ledger nodes now exchange heartbeats and report the silent ones. The leader moves the shards of one end to their hot copies and raises `ledger_link_broken`; a node that does not reach a holder is not ready. A shard without a current copy stays where it is.

`LedgerFailoverTest.answersReadsOnOneSideOfABrokenLinkBetweenLedgerNodes` shows it.

A first version took a node that kept restarting for a broken link, which `CorruptFilesTest` showed. A node that has just started is now left out.

Another such test dropped only large packets. Heartbeats passed, so the node that had lost its shard stayed ready and failed every scan. A node without shards is now not ready while its hot copy has waited 10 s for a response, or its last query failed. Failures alone were not enough: a deadline pauses while its link transfers anything, and the node stayed ready on and off for 65 s.
A node whose seed takes over 10 s for one partition is not ready either. `LedgerFailoverTest.nodeWithoutShardsIsNotReadyWhileOnlyHeartbeatsReachIt` shows it.

With PostgreSQL there are no copies, so such a link still went unnoticed: with packets over 1,400 bytes dropped, both nodes stayed ready and answered no scan in 60 s. [Padded probes](bug-expired-certificate-blocks-reads.md) now find it. Within 17 s, one node answered every scan and the other was not ready.
`ReadTest.nodeIsNotReadyWhileItsLinkToAHolderDropsLargePackets` shows it.
