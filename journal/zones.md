# Zones

Zones are not in the product. The commit "Acknowledge in two zones, and log the loss of one" (e87fcc57) has the code and the manual, and the next one reverts it, because its verification did not finish.
Seed 133 fails there: `LedgerLossPhase` retires a zone's only ledger node, and then awaits a standby in another zone.

## Problem

Two data centres had no layout that survived the loss of one. With a domain per data centre, input stopped. With a domain per rack, 25,000 to 31,000 acknowledged records were lost.

## Decision

The zone state is part of the logged `Membership`, which workers already store, confirm after a start and report by version. The states are unconfirmed, replicated, lost and restoring.
The leader's inferences that one silent domain hides no acknowledged block (watermark, `input_unreported`, `input_possibly_lost`) extend to a zone only while the log says that its data is replicated elsewhere.

## Model check

An exhaustive search covered two workers of the surviving zone, three coordinators, three worker restarts on old disks, one coordinator rollback and any number of leader changes.
With all rules, no zone that may be marked holds every copy, and the mark can always end. Without any one of them there is a counterexample.

| Rule | Without it |
|---|---|
| One zone is marked at most | The survivor is marked while it holds the only copies. |
| Every worker confirms the rule of two zones | A worker acknowledges in one zone after the end. |
| Confirmations count only after the coordinators have stored the entry | A restarted worker learns the mark again from lagging coordinators. |
| That takes one more than a majority | The same, after one coordinator's rollback. |
| The same processes confirm in a second round | A worker confirms, restarts, and learns the mark from a peer that confirms later. |
| The blocks of the second round are copied before the end | They remain in one zone. |

In the simulator, a mark once ended without the state `RESTORING`. The leader decided from its own proposal instead of the log; that seed passes since transitions read only the log.

## Measurements

Six workers in two zones 30 ms apart, 200,000 records/s and 3 million keys, on a busy machine. The leader was the tiebreaker. Each row is one run with two faults in turn, and had exact totals.
A stall is the longest time between two publications, with a batch interval of 1 s.

| Fault | Stall | Pause of input | Stall at the return | Fully replicated after |
|---|---|---|---|---|
| A zone is destroyed with its disks; 4 CPUs | 4.1 s, 4.1 s | about 1 s | 1.6 s, 1.5 s | 15 s, 34 s |
| A zone is cut off; 4 CPUs | 4.5 s, 4.3 s | about 1 s | 1.6 s, 1.2 s | 14 s, 14 s |
| Only the link between the zones is cut, for 18 s | 5.6 s; the whole fault | 7 s; the whole fault | 2.1 s; not separable | 10 s, 6 s |

In the last case the leader still reaches every worker, so the mark waits until the health checks have degraded all workers of one zone. The second fault got no mark; its cause was not isolated.
