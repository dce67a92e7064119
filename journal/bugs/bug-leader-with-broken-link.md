# A leader with a broken link stayed, or was elected again

An independent, model-run test of the cluster broke the link between the leader and one of two live workers. Records were acknowledged but not billed, with no election.
The followers deposed a leader only on the reports of two workers, although no block is planned without two live domains.
On one report, a follower now probes the workers, and starts an election if the reporting one is needed for that count.

A model-run reading of this journal suspected the second case. It appeared at seed 27 of 150 of `deposesLeaderThatReachesHalfOfWorkers`: the deposed leader won twice more, and its successor led only after 5.9 s.
The follower's candidacy ends the term, but the former leader then competes with the longest log, and each round doubles the followers' delay.
A follower now tells the leader before it deposes it, and that one sends no pre-vote request for five leader timeouts. It still votes. If only it can win, the election takes that much longer.

`PartialFaultsTest.deposesLeaderThatReachesOneOfTwoLiveWorkers` and `electsSuccessorOfDeposedLeaderAtOnce` fail without the fixes.
