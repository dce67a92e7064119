# A peer's short pause raised `slow_link` for a worker whose disk had been slow

Simulator seed 340 found it, once other fixes had changed that seed's course. A worker was still degraded after a disk stall when a ledger node paused for 1.3 s.
The ledger's first status after the pause arrived before the worker's next report, so the worker's wait counted against its link. One finding fails a load test, so both alarms followed.

A healthy worker's finding needs 300 ms of confirmation for this reason. A degraded worker's waits are now ignored for the same time after a peer's silence ends. It costs nothing. Test: seed 340 of `RandomRunTest`.
