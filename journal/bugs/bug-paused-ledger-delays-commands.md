# A paused ledger node delayed every read command by 30 s

**Found by** an independent, model-run test of the core.

**How it showed.** With the first of two ledger nodes paused, `ledger get --timeout 5s` took 31 s, although the second had taken over.

**Cause.** `LedgerConnection` began at the first node, with the 30 s timeout that a slow scan needs. A paused process still accepts connections.

**Fix.** With several ledger nodes, a command requests `/health` before its first read from a node and before each retry. That timeout is 1 s (2 s with TLS) and grows with each round, so a slow node is still used. It costs one more request per command. A node that pauses while a command is using it delays that command by 30 s, once.

**Test.** `LedgerConnectionTest.sendsNoReadToANodeThatDoesNotRespond`.
