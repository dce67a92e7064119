# Several reports to operators were untrue

An independent, model-run test of the operator's tools saw each of these once.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The status said "waiting for its cut" during `billing_held`, and with one live domain. | That was the text for all unplanned input. | It names the hold, the domains or `state_memory_full`. | `StatusReporterTest.unplannedInputWaitsForSecondDomain` |
| During a fork, running workers were `unreachable`. | The leader ignores their reports. | They are `inactive (fork)`, also on the dashboard. | `StatusTextTest` |
| `audit gaps` omitted a silent site after plan time had been ahead. | Its last batch has a time in the future. | The finding `unknown_silence` | `AuditGapsCommandTest` |
| `cluster start` exited 0 although a node had died. | A node was not checked once it had been ready. | The last wait checks every node. | `ClusterLifecycleIT.startFailsIfNodeExitsAfterItWasReady` |
| `TallystreamRecordsRejected` ended while all ledger nodes were down. | Only they export the metric. | Their last values count for a day. | `prometheus-alerts.test.yml` |
| Renewing the authority dropped a load balancer's name. | The runbook moved `tls-names.txt` away. | It keeps that file. | by hand |
| A restored cluster did not start after two workers had been replaced. | The manual's backup lacked `cluster.conf`. | It includes that file. | by hand |
| "Duplicate records excluded" on the dashboard omitted those of release 0.1. | The metric counts comparisons, and 0.1 made none. | The label is "Resends verified as duplicates"; `audit reconcile` has the total. | none |

`spool status` still refuses a spool of release 0.1, which stores no schema. Its message says that a newer client must open it first.
