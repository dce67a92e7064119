# A proxy ended the wait of an emptied coordinator

**Found by** an independent, model-run trial of [the wait for omitted job options](bug-empty-node-misses-state-version.md).

**Symptom.** An emptied `session-totals` coordinator whose file omitted `state_version` exited if a proxy accepted and closed connections for its stopped peers.

**Cause.** A closed connection counted as a waiting peer, so the coordinator took the cluster for a new one.

**Fix.** `PortReservation` answers a query of one byte with a fixed line, and only that answer counts. It still closes HTTP and TLS connections without an answer.

**Tests.** `regressions/proxy_ends_wait_of_empty_coordinator.py` was an expected failure before. `PortReservationTest` has two new cases.

**Cost.** A new cluster with such a file needs its coordinators to reach each other's HTTP ports through TCP, directly or by a proxy that forwards bytes unchanged.
