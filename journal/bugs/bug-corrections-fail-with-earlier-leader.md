# `tally send` could not send corrections to a restored cluster's leader of release 0.4

An independent, model-run trial got "no leader answered" from a running leader, as during a rolling upgrade or after a rollback.

**Cause.** The [check for resent originals](bug-resent-original-billed-beside-correction.md) uses a route that release 0.4 lacks, and took its 404 for a follower's answer.

**Fix.** `send` finds the leader through a route that both releases have, and probes that coordinator. After a 404 it prints a warning and sends without the check.

**Tests.** `AcceptedIdsTest` covers the probe. The trial's script, which needs a built release 0.4, exited with 1 without the fix and passes with it.

**Cost.** Two more requests. With such a leader, a correction can be billed beside its resent original, as in release 0.4.
