# Long polls locked other readers out

Found by an independent, model-run test of the core. With 1,024 long polls, lookups and `/ready` were closed unanswered.

The node admitted 10,000 polls, and its HTTP server 1,024 connections. Polls beyond 256 now get 503, and a status read that waits for nothing does not count as one.

`ReadTest.refusesLongPollsBeforeTheyTakeEveryConnection` shows it.
