# A cut-off ledger node stayed ready, and reads failed although a majority was up

Found by an independent, model-run test of the ledger. `/ready` gave 200 while every read failed. With one coordinator down and another restarted, reads answered 503.

Readiness tested only that a fence had once arrived. A restarted coordinator confirmed nothing, because its disk may be old.

A node now confirms the view twice a second, and is ready only while that succeeds. A coordinator stores each view before it answers with it, and offers that one provisionally after a restart. It counts only if every ledger node adds the latest view that it knows. The ledger nodes alone would not suffice, since a replaced one cannot know that it was replaced. Such a node can still be confirmed if its majority consists only of coordinators that were cut off with it or that run on disks from before the replacement.

`ReadTest.nodeIsNotReadyWithoutAMajorityOfTheCoordinators` and `LedgerFailoverTest.answersReadsWhileARestartedCoordinatorAwaitsALostOne` show it.
