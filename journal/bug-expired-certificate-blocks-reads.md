# Read commands hang after a ledger node's certificate expires

An independent, model-run test of the operator's tools let the certificate of the first of three running ledger nodes expire. `audit reconcile` (4 of 4 runs), `ledger rejects` and `audit gaps` printed nothing until they were killed after 25 to 30 s, although their timeout is 10 s. Billing continued. With a coordinator's certificate expired instead, each answered in about 1 s.

By reading, `LedgerConnection` checks its deadline only after a round of all nodes, and does not bound the probe after a failed handshake. The bug is open, with no fix and no test.
