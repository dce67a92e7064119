# The reject alert missed the backlog of a ledger outage

**Found by** an independent, model-run test of the operator's tools, with a real Prometheus.

**How it showed.** After 15 minutes without a sample, 1,000 rejects were open and no alert fired.

**Cause.** The rule used the increase of a counter whose first sample was already 1,000.

**Fix.** The alert fires while any reject is open.

**Test.** `deploy/prometheus-alerts.test.yml`.
