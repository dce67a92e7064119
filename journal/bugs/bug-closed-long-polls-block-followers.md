# Disconnected long polls kept their slots

Found by an independent, model-run test. After 256 clients had each started a long poll and disconnected, a ledger node answered 503 for a minute, and `ledger follow` exited.

A waiter ended only with its batch or its timeout. A close listener cannot remove it: the server supports half-closed connections, so the end of a client's input does not end the exchange.

When all slots are taken, the oldest poll whose client has closed its side now gets the 503, and the new one its slot. A client that half-closes and still listens is unaffected below the limit.
This is the only long poll. The queue of audit reads also keeps disconnected requests, but they wait for no event.

`ReadTest.longPollsOfDisconnectedClientsYieldTheirSlots` and `HttpServerTest.reportsDisconnectOfClientThatAwaitsResponse` show it.
