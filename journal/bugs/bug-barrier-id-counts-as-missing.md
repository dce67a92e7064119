# `send`'s unused id counts as a missing record

**Found by** `regressions/senders_resend_lost_records.py`, which saw 202 missing records for 200. The [fix for reused ids](bug-lost-record-with-reused-id.md) caused it.

**Cause.** To wait for all earlier input, `send` adds an unused id to its publication query. The worker counted that id in `site_missing_records_total`, which the runbook takes as the number of resent records.

**Fix.** The id has the sequence 2^62, and the counter omits a range that starts there.

**Cost.** None.
