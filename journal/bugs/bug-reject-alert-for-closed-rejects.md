# The reject alert fired for closed rejects during a ledger outage

**Found by** a model-run check of [an earlier fix](bug-untrue-operator-reports.md), which caused it.

**How it showed.** In a test with `promtool`, a node stopped with 1,000 open rejects, and its successor closed them. When that one stopped too, `TallystreamRecordsRejected` fired.

**Cause.** During an outage the rule added each node's last value of the past day.

**Fix.** It now adds only the values of the last 5 minutes before the outage. The last sum alone would miss the rejects of nodes that stop in turn. If the node with the rejects stops over 5 minutes before the others, and no other takes its shards, the alert stays silent, as it does while those others run.

**Test.** `deploy/prometheus-alerts.test.yml`; the case of the successor failed before the fix.
