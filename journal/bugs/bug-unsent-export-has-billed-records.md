# `spool export --unsent` exported billed records too

**Found by** an independent, model-run test of the clients and connectors, at 98b8f0a2.

**How it showed.** The export of 10 unacknowledged records also had 100 published ones. Sent to another cluster, it billed them again.

**Cause.** The export read each file with an unacknowledged entry from its start. That was harmless only within one cluster.

**Fix.** It starts at the file's first unacknowledged entry, as a restarted client does.

**Test.** `regressions/unsent_export_has_billed_records.py` billed 210 records for 110 without the fix. There is no cost.

**Limit.** A record whose acknowledgement the spool had not stored when its client stopped counts as unacknowledged. Only the first cluster can recognize it.
